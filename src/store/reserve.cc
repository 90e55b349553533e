#include "store/reserve.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <string>
#include <tuple>

#include "base/random_id.h"

namespace shellcube::store {
namespace {

constexpr std::string_view kName = "reserve";

// A commit may take several tries, each of which stores a state until the next clean-up.
constexpr std::uint64_t kStates = 8;
// Room for small states, which each take a block, and for a list of 20,000 withdrawn ids.
constexpr std::uint64_t kLeastBytes = 256 << 10;
// One withdrawal may have many more. All but the smallest disks keep room for 100,000, with their
// marks in a state.
constexpr std::uint64_t kForOneWithdrawal = 2 << 20;
constexpr std::uint64_t kDiskPerWithdrawal = 32;
// Tables about the same people may share one file of a list, but each drop copies it. This is for
// a state of sixteen such drops, beside the state before.
constexpr std::uint64_t kListCopies = 32;
// The file is made in memory. This is enough for two states with 1.5 million ids.
constexpr std::uint64_t kMostForIds = 32 << 20;
// Many tables' marks may take at most this part of a small disk.
constexpr std::uint64_t kDiskPerMarks = 4;

// No file system can compress it.
std::string Noise(std::uint64_t bytes) {
  std::string noise(bytes, '\0');
  const std::uint64_t seed = RandomId();
  for (std::size_t at = 0; at + sizeof seed <= bytes; at += sizeof seed) {
    const std::uint64_t word = Mix(seed + at);
    std::memcpy(&noise[at], &word, sizeof word);
  }
  return noise;
}

}  // namespace

std::uint64_t Reserve::Held() const {
  const auto entries = file_system_.List(root_).value_or(std::vector<FileSystem::Entry>());
  const auto file = std::ranges::find(entries, kName, &FileSystem::Entry::name);
  return file == entries.end() ? 0 : file->bytes;
}

Status Reserve::Restore(std::uint64_t state_bytes, std::uint64_t list_bytes,
                        std::uint64_t for_marks, absl::FunctionRef<Status()> check_owner) {
  const std::scoped_lock lock(mutex_);
  const FileSystem::Space space = SC_TRY(file_system_.Measure(root_));
  wanted_ = std::max(
      {kLeastBytes,
       std::min(kForOneWithdrawal, std::bit_floor(space.total_bytes / kDiskPerWithdrawal)),
       std::bit_ceil(kStates * state_bytes),
       std::min(std::bit_ceil(kListCopies * list_bytes), kMostForIds),
       std::min({std::bit_ceil(for_marks), kMostForIds, space.total_bytes / kDiskPerMarks})});
  wanted_ = std::min(wanted_, space.total_bytes / 2);
  std::uint64_t held = Held();
  // One that can't be whole grows to half the room, unless that is of no use to a state.
  const std::uint64_t room = held + space.free_bytes;
  const std::uint64_t size = room >= wanted_ ? wanted_ : std::bit_floor(room / 2);
  if (held < size && size >= state_bytes) {
    SC_TRY(check_owner());
    // Writing it afresh would offer all its room to other programs.
    const auto grow = held == 0 ? &FileSystem::Write : &FileSystem::Append;
    held = (file_system_.*grow)(root_ / kName, Noise(size - held)) ? size : Held();
  }
  shortfall_ = wanted_ - std::min(held, wanted_);
  return {};
}

bool Reserve::Release(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t held = Held();
  const std::uint64_t kept = held / 2 >= bytes ? held - bytes : 0;
  shortfall_ = wanted_ - std::min(kept, wanted_);
  if (kept > 0 && file_system_.Shorten(root_ / kName, kept)) return true;
  shortfall_ = wanted_;
  // A journalling file system may reuse the blocks only once the deletion is committed.
  std::ignore =
      file_system_.Remove(root_ / kName).and_then([&] { return file_system_.SyncFolder(root_); });
  return false;
}

}  // namespace shellcube::store
