#include "switch/packet/aes_gcm.h"

#include <gtest/gtest.h>
#include <intel-ipsec-mb.h>

namespace {

unsigned reported_version = IMB_VERSION_NUM;

}  // namespace

// Takes the place of the shared library's function.
unsigned imb_get_version() { return reported_version; }

namespace epochwall::packet {
namespace {

TEST(AesGcmTest, IpsecLibraryOfAnotherMinorVersionIsNotUsed) {
  const AesGcm::Library library = AesGcm::GetFastestLibrary();
  reported_version = IMB_VERSION_NUM + IMB_VERSION(0, 0, 1);
  EXPECT_EQ(AesGcm::GetFastestLibrary(), library);
  reported_version = IMB_VERSION_NUM + IMB_VERSION(0, 1, 0);
  EXPECT_EQ(AesGcm::GetFastestLibrary(), AesGcm::Library::kOpenSsl);
  reported_version = IMB_VERSION_NUM;
}

}  // namespace
}  // namespace epochwall::packet
