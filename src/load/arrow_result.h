// Arrow's failures as ours.
#pragma once

#include <arrow/result.h>

#include <filesystem>
#include <format>

#include "base/error.h"

namespace shellcube::load {

inline std::unexpected<Error> Unreadable(const std::filesystem::path& path, std::string_view why) {
  return Fail(code::kBadData, std::format("cannot read {}: {}", path.string(), why),
              "Check that the file is complete and readable.");
}

inline Status FromArrow(const arrow::Status& status, const std::filesystem::path& path) {
  if (!status.ok()) return Unreadable(path, status.message());
  return {};
}

template <class T>
Result<T> FromArrow(arrow::Result<T> result, const std::filesystem::path& path) {
  SC_TRY(FromArrow(result.status(), path));
  return result.MoveValueUnsafe();
}

}  // namespace shellcube::load
