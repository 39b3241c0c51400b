// A fixture that serves a run of inputs, for targets whose set-up costs far more than one input does.
//
// A failure may then depend on the run's earlier inputs. They are kept in $FUZZ_HISTORY_DIRECTORY, if that is set, and
// `NAME_fuzz DIRECTORY/*` repeats them in order.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>

template <typename Fixture>
Fixture& GetReusedFixture(const uint8_t* data, size_t size) {
  constexpr size_t kInputsPerRun = 512;
  static const char* const history_directory = std::getenv("FUZZ_HISTORY_DIRECTORY");
  static std::optional<Fixture> fixture;
  static size_t input_count = 0;
  const size_t index = input_count++ % kInputsPerRun;
  if (history_directory != nullptr) {
    const auto get_path = [](size_t number) { return fmt::format("{}/input-{:03}", history_directory, number); };
    for (size_t number = 0; index == 0 && number < kInputsPerRun; ++number) std::filesystem::remove(get_path(number));
    std::ofstream(get_path(index)).write(reinterpret_cast<const char*>(data), static_cast<std::streamsize>(size));
  }
  if (index == 0) fixture.emplace();
  return *fixture;
}
