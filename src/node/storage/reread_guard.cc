#include "node/storage/reread_guard.h"

#include <algorithm>
#include <functional>

#include "base/bytes.h"

namespace shellcube::node {
namespace {

std::pair<const void*, std::size_t> KeyOf(std::string_view range) {
  return {range.begin(), range.size()};
}

}  // namespace

void RereadGuard::Add(std::string_view file, std::weak_ptr<const fragment::Run> run) {
  const std::scoped_lock lock(mutex_);
  ForgetClosedFiles();
  runs_.emplace_back(file, std::move(run));
}

void RereadGuard::Add(std::string_view file, std::weak_ptr<const cube::CubeFile> cube) {
  const std::scoped_lock lock(mutex_);
  ForgetClosedFiles();
  cubes_.emplace_back(file, std::move(cube));
}

// A new file may be mapped where one of them was.
void RereadGuard::ForgetClosedFiles() {
  const auto is_closed = [](const auto& file) { return file.second.expired(); };
  if (std::erase_if(runs_, is_closed) + std::erase_if(cubes_, is_closed) > 0) sound_.clear();
  sections_ = nullptr;
}

RereadGuard::Reader::Reader(RereadGuard& guard) : guard_(guard) {
  log_.Clear();
  const std::scoped_lock lock(guard_.mutex_);
  guard_.readers_.push_back(this);
}

RereadGuard::Reader::~Reader() {
  // A reader that gave up has still brought pages back for the others.
  if (!is_checked_) ReportReads();
  const std::scoped_lock lock(guard_.mutex_);
  std::erase(guard_.readers_, this);
}

void RereadGuard::Reader::ReportReads() {
  const ThreadReads now = ThreadReads::Now();
  const ThreadReads before = std::exchange(reported_, now);
  if (now.blocks != before.blocks || now.major_faults != before.major_faults) {
    const std::scoped_lock lock(guard_.mutex_);
    guard_.Doubt();
    reported_blocks_ = now.blocks;
  } else if (now.minor_faults != before.minor_faults) {
    guard_.Suspect();
  }
}

bool RereadGuard::Check() {
  Reader* own = nullptr;
  bool is_any_hidden = false;
  {
    const std::scoped_lock lock(mutex_);
    for (Reader* reader : readers_) {
      if (&reader->log_ == &ReadLog::Own()) {
        own = reader;
      } else if (const auto blocks = reader->log_.BlocksRead(); !blocks) {
        is_any_hidden = true;
      } else if (std::exchange(reader->reported_blocks_, *blocks) != *blocks) {
        // It is still at work, and may have brought back a page that this one found in place.
        Doubt();
      }
    }
  }
  SC_CHECK(own != nullptr);
  own->is_checked_ = true;
  own->ReportReads();
  if (is_any_hidden) Suspect();
  if (Clock::time_point due = look_again_; due <= Clock::now()) {
    DoubtIfEvicted();
    look_again_.compare_exchange_strong(due, Clock::time_point::max());
  }
  return doubts_ == 0 || VerifyDoubtful(*own);
}

void RereadGuard::Suspect() {
  if (!DoubtIfEvicted()) look_again_ = Clock::now() + kEvictionsLag;
}

bool RereadGuard::DoubtIfEvicted() {
  const std::optional<std::uint64_t> signs = SignsOfEviction();
  const std::scoped_lock lock(mutex_);
  if (signs && signs <= signs_) return false;
  signs_ = signs;
  Doubt();
  return true;
}

void RereadGuard::Doubt() {
  ++doubts_;
  sound_.clear();
}

std::shared_ptr<const void> RereadGuard::OpenFileAt(const char* address) const {
  const auto find_in = [&](const auto& files) -> std::shared_ptr<const void> {
    for (const auto& [file, weak] : files) {
      if (std::less()(address, file.begin()) || !std::less()(address, file.end())) continue;
      if (auto open = weak.lock()) return open;
    }
    return nullptr;
  };
  const auto run = find_in(runs_);
  return run ? run : find_in(cubes_);
}

bool RereadGuard::VerifyDoubtful(Reader& reader) {
  absl::flat_hash_set<std::shared_ptr<const void>> kept_open;
  std::unique_lock lock(mutex_);
  const std::uint64_t doubts = doubts_;
  std::vector<std::string_view> doubtful;
  for (const std::string_view range : reader.log_.ranges()) {
    if (sound_.contains(KeyOf(range))) continue;
    // A join also reads other shards' files, which may lie where a closed one of these did.
    if (auto file = OpenFileAt(range.begin())) {
      kept_open.insert(std::move(file));
      doubtful.push_back(range);
    }
  }
  if (doubtful.empty()) return true;
  if (!sections_) sections_ = std::make_shared<const Sections>(ListSections());
  const std::shared_ptr<const Sections> sections = sections_;
  lock.unlock();

  std::ranges::sort(doubtful, {}, KeyOf);
  doubtful.erase(std::ranges::unique(doubtful, {}, KeyOf).begin(), doubtful.end());
  const bool is_sound = std::ranges::all_of(
      doubtful, [&](std::string_view range) { return IsSound(*sections, range); });
  reader.ReportReads();  // Verifying reads whole sections, and the kernel maps their neighbours.
  lock.lock();
  if (is_sound && doubts_ == doubts) {
    for (const std::string_view range : doubtful) sound_.insert(KeyOf(range));
  }
  return is_sound;
}

RereadGuard::Sections RereadGuard::ListSections() const {
  Sections sections;
  for (const auto& [file, weak] : runs_) {
    const auto run = weak.lock();
    if (!run) continue;
    const pb::RunDirectory& directory = run->directory();
    for (int i = 0; i < directory.section_offsets_size(); ++i) {
      sections.emplace_back(file.substr(directory.section_offsets(i), directory.section_bytes(i)),
                            directory.section_checksums(i));
    }
  }
  for (const auto& [file, weak] : cubes_) {
    const auto cube = weak.lock();
    if (!cube) continue;
    for (const pb::StoredGroup& group : cube->directory().groups()) {
      for (const pb::StoredCuboid& cuboid : group.cuboids()) {
        sections.emplace_back(file.substr(cuboid.offset(), cuboid.bytes()), cuboid.checksum());
      }
    }
  }
  std::ranges::sort(sections, {}, &Section::begin);
  return sections;
}

// A range is one or more whole sections.
bool RereadGuard::IsSound(const Sections& sections, std::string_view range) {
  const auto first = std::ranges::lower_bound(sections, range.begin(), {}, &Section::begin);
  const auto end = std::ranges::lower_bound(sections, range.end(), {}, &Section::begin);
  return std::all_of(first, end, [](const Section& section) {
    return Checksum(section.bytes) == section.checksum;
  });
}

}  // namespace shellcube::node
