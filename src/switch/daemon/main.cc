#include "switch/daemon/switch_main.h"

int main(int argc, char** argv) { return epochwall::vswitch::RunSwitchMain(argc, argv); }
