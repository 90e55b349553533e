// Expected failures are returned as values. Only our own bugs stop a process.
#pragma once

#include <expected>
#include <source_location>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

namespace shellcube {

// SQLSTATE codes. They are stable for programs, and they reach SQL clients as they are.
namespace code {
inline constexpr std::string_view kUnavailable = "08006";  // Trying again, or elsewhere, may work.
inline constexpr std::string_view kProtocol = "08P01";
inline constexpr std::string_view kUnsupported = "0A000";
inline constexpr std::string_view kBadData = "22000";
inline constexpr std::string_view kOverflow = "22003";
inline constexpr std::string_view kDivisionByZero = "22012";
inline constexpr std::string_view kInvalid = "22023";
inline constexpr std::string_view kConflict = "40001";
inline constexpr std::string_view kDenied = "42501";
inline constexpr std::string_view kNotFound = "42704";
inline constexpr std::string_view kDuplicate = "42710";
inline constexpr std::string_view kOverloaded = "53000";
inline constexpr std::string_view kDiskFull = "53100";
inline constexpr std::string_view kOutOfMemory = "53200";
inline constexpr std::string_view kLimit = "54000";
inline constexpr std::string_view kCancelled = "57014";
inline constexpr std::string_view kIo = "58030";
inline constexpr std::string_view kCorrupt = "XX001";
}  // namespace code

struct Error {
  std::string sqlstate;
  std::string cause;   // Lower case, with no full stop.
  std::string remedy;  // A sentence, or empty.

  [[nodiscard]] bool Is(std::string_view other) const { return sqlstate == other; }
  [[nodiscard]] std::string Text() const { return remedy.empty() ? cause : cause + ". " + remedy; }
};

template <class T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

[[nodiscard]] inline std::unexpected<Error> Fail(std::string_view sqlstate, std::string cause,
                                                 std::string remedy = {}) {
  return std::unexpected(Error{std::string(sqlstate), std::move(cause), std::move(remedy)});
}

[[noreturn]] void Panic(std::string_view what,
                        std::source_location where = std::source_location::current());

template <class T>
T Unwrap(Result<T>&& result) {
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

}  // namespace shellcube

// Gives the value of a Result, or returns its error from the enclosing function.
#define SC_TRY(...)                                                       \
  ({                                                                      \
    auto sc_tried = (__VA_ARGS__);                                        \
    if (!sc_tried) return ::std::unexpected(std::move(sc_tried).error()); \
    ::shellcube::Unwrap(std::move(sc_tried));                             \
  })

// Stays on in every build. Never use it on input.
#define SC_CHECK(...) ((__VA_ARGS__) ? void() : ::shellcube::Panic("check failed: " #__VA_ARGS__))
