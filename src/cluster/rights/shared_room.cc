#include "cluster/rights/shared_room.h"

#include <algorithm>
#include <format>

#include "cluster/rights/shared_rows.h"
#include "cluster/rights/users.h"

namespace shellcube::cluster {
namespace {

// A record is part of the state, which every commit writes and every gateway then reads. Rows that
// take more, or that don't fit beside the others', go to files.
constexpr std::size_t kMostRecordBytes = 1 << 20;
// No analyst can take all of either room, or keep the gateways busy making tables.
struct Room {
  std::size_t of_one;
  std::size_t of_author;
  std::size_t in_all;
  std::string_view form;
};
constexpr Room kInState{.of_one = kMostRecordBytes,
                        .of_author = 4 << 20,
                        .in_all = 8 << 20,
                        .form = "in the cluster's state"};
// A gateway fills a table of that size in about ten seconds.
constexpr Room kInFiles{
    .of_one = 256 << 20, .of_author = 1 << 30, .in_all = 4UZ << 30, .form = "as text"};
constexpr std::size_t kLeastBytesCounted = 4 << 10;

// Rows that compress to nothing still take each gateway's time and disk.
std::size_t BytesInState(const pb::Shared& shared) {
  constexpr std::size_t kMostCompression = 16;  // Lists of ids compress about four times.
  return std::max(
      {shared.ByteSizeLong(), PlainBytes(shared.rows()) / kMostCompression, kLeastBytesCounted});
}

std::size_t BytesInFiles(const pb::Shared& shared) { return shared.plain_bytes(); }

Status CheckRoom(const pb::Access& access, const pb::Shared& added, const Room& room,
                 std::size_t (*bytes_of)(const pb::Shared&)) {
  std::size_t in_all = bytes_of(added);
  std::size_t of_author = in_all;
  for (const pb::Shared& shared : access.shared()) {
    if (SharedSubject(shared) == SharedSubject(added)) continue;
    in_all += bytes_of(shared);
    if (shared.author() == added.author()) of_author += bytes_of(shared);
  }
  const auto refuse = [&](std::string_view what, std::size_t most) {
    return Fail(code::kLimit,
                std::format("{} would take over {} MiB {}", what, most >> 20, room.form),
                "Share a view that selects the rows, take back something else with "
                "shellcube.unshare, or have an operator load the rows as a table.");
  };
  if (bytes_of(added) > room.of_one) return refuse(added.name(), room.of_one);
  if (of_author > room.of_author) return refuse("all that you share", room.of_author);
  if (in_all > room.in_all) return refuse("all that is shared", room.in_all);
  return {};
}

}  // namespace

Status CheckRoomInState(const pb::Access& access, const pb::Shared& added) {
  return CheckRoom(access, added, kInState, BytesInState);
}

Status CheckRoomInFiles(const pb::Access& access, const pb::Shared& added) {
  return CheckRoom(access, added, kInFiles, BytesInFiles);
}

bool SuitsState(const pb::Access& access, const pb::Shared& added) {
  constexpr Room kMost{.of_one = kMostRecordBytes,
                       .of_author = kInState.of_author - kMostRecordBytes,
                       .in_all = kInState.in_all - (2 * kMostRecordBytes)};
  return BytesInState(added) == kLeastBytesCounted || CheckRoom(access, added, kMost, BytesInState);
}

}  // namespace shellcube::cluster
