#include "node/reread_guard.h"

#include <algorithm>
#include <functional>

#include "base/bytes.h"
#include "base/read_log.h"

namespace shellcube::node {
namespace {

bool Contains(std::string_view outer, std::string_view inner) {
  return std::less_equal()(outer.begin(), inner.begin()) &&
         std::less_equal()(inner.end(), outer.end());
}

std::pair<const void*, std::size_t> KeyOf(std::string_view range) {
  return {range.begin(), range.size()};
}

}  // namespace

void RereadGuard::Add(std::string_view file, std::shared_ptr<const fragment::Run> run) {
  files_.push_back({.bytes = file, .run = std::move(run)});
}

void RereadGuard::Add(std::string_view file, std::shared_ptr<const cube::CubeFile> cube) {
  files_.push_back({.bytes = file, .cube = std::move(cube)});
}

bool RereadGuard::File::IsSound(std::string_view range) const {
  if (!Contains(bytes, range)) return true;
  const auto passes = [&](std::uint64_t offset, std::uint64_t size, std::uint64_t checksum) {
    const std::string_view section = bytes.substr(offset, size);
    return !Contains(range, section) || Checksum(section) == checksum;
  };
  if (cube != nullptr) {
    return std::ranges::all_of(cube->directory().groups(), [&](const pb::StoredGroup& group) {
      return std::ranges::all_of(group.cuboids(), [&](const pb::StoredCuboid& cuboid) {
        return passes(cuboid.offset(), cuboid.bytes(), cuboid.checksum());
      });
    });
  }
  const pb::RunDirectory& directory = run->directory();
  for (int i = 0; i < directory.section_offsets_size(); ++i) {
    if (!passes(directory.section_offsets(i), directory.section_bytes(i),
                directory.section_checksums(i)))
      return false;
  }
  return true;
}

bool RereadGuard::Check() {
  ReadLog& log = ReadLog::Own();
  if (log.TakeDiskRead()) Doubt();
  const bool is_sound = doubts_ == 0 || log.ranges().empty() || VerifyDoubtful(log.ranges());
  log.Clear();
  return is_sound;
}

bool RereadGuard::VerifyDoubtful(const std::vector<std::string_view>& ranges) {
  std::unique_lock lock(mutex_);
  const std::uint64_t doubts = doubts_;
  std::vector<std::string_view> doubtful;
  for (const std::string_view range : ranges) {
    if (!sound_.contains(KeyOf(range))) doubtful.push_back(range);
  }
  if (doubtful.empty()) return true;
  lock.unlock();

  std::ranges::sort(doubtful, {}, KeyOf);
  doubtful.erase(std::ranges::unique(doubtful, {}, KeyOf).begin(), doubtful.end());
  for (const std::string_view range : doubtful) {
    if (!std::ranges::all_of(files_, [&](const File& file) { return file.IsSound(range); }))
      return false;
  }
  if (ReadLog::Own().TakeDiskRead()) Doubt();
  lock.lock();
  if (doubts_ == doubts) {
    for (const std::string_view range : doubtful) sound_.insert(KeyOf(range));
  }
  return true;
}

void RereadGuard::Doubt() {
  const std::scoped_lock lock(mutex_);
  ++doubts_;
  sound_.clear();
}

}  // namespace shellcube::node
