#include "simulate/machine/disk.h"

#include <utility>

#include "simulate/machine/moments.h"

namespace shellcube::simulate {
namespace {

class Copy final : public store::Mapping {
 public:
  explicit Copy(std::string_view bytes) : lines_((bytes.size() / sizeof(Line)) + 1) {
    auto* start = reinterpret_cast<char*>(lines_.data());
    view_ = {start, bytes.copy(start, bytes.size())};
  }

 private:
  struct alignas(64) Line {
    std::array<char, 64> bytes;
  };
  std::vector<Line> lines_;
};

bool IsIn(std::string_view file, std::string_view folder) {
  return file.starts_with(folder) && file.rfind('/') == folder.size();
}

}  // namespace

void Disk::Edit::ApplyTo(Files& files) const {
  files.erase(from);
  if (!to.empty()) files[to] = contents;
}

void Disk::MakeDurable(const Edit& edit) {
  edit.ApplyTo(durable_);
  on_durable(edit.to.empty() ? edit.from : edit.to);
}

void Disk::LosePower() {
  for (const Edit& edit : std::exchange(unsynced_, {})) {
    if (OneIn(2)) MakeDurable(edit);
  }
  for (const auto& [name, contents] : durable_) {
    if (!contents->is_synced) contents->bytes.resize(Below(contents->bytes.size() + 1));
  }
  files_ = durable_;
}

std::function<void()> Disk::SlowDown(Time longest_sync) {
  longest_sync_ = longest_sync;
  return [this] {
    longest_sync_ = kUsualSync;
    Wake(this);
  };
}

std::function<void()> Disk::Fill(std::uint64_t free_bytes) {
  capacity_ = UsedBytes() + free_bytes;
  return [this] { capacity_.reset(); };
}

std::function<void()> Disk::Break(std::string folder) {
  broken_ = std::move(folder);
  return [this] { broken_.clear(); };
}

// Old copies of the disk share its contents, and must stay as they were.
void Disk::FlipBit(const std::string& file) {
  const auto damaged = std::make_shared<Contents>(*durable_.at(file));
  AnyOf(damaged->bytes) ^= static_cast<char>(1 << Below(8));
  damaged->is_damaged = true;
  if (Find(file) == durable_[file]) files_[file] = damaged;
  durable_[file] = damaged;
}

std::uint64_t Disk::UsedBytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [name, contents] : files_) bytes += contents->bytes.size();
  return bytes;
}

std::uint64_t Disk::FreeBytes() const {
  return capacity_ ? *capacity_ - std::min(*capacity_, UsedBytes()) : 1ULL << 36;
}

Status Disk::CheckWorks(const Path& path) const {
  if (broken_.empty() || !path.native().starts_with(broken_)) return {};
  return Fail(code::kIo, "the disk is broken");
}

void Disk::PutBack(const Files& copy, std::string_view prefix) {
  const auto is_inside = [&](const auto& file) { return file.first.starts_with(prefix); };
  std::erase_if(durable_, is_inside);
  for (const auto& file : copy | std::views::filter(is_inside)) durable_.insert(file);
  files_ = durable_;
}

std::shared_ptr<Disk::Contents> Disk::Find(std::string_view file) const {
  const auto found = files_.find(file);
  return found == files_.end() ? nullptr : found->second;
}

Result<std::shared_ptr<Disk::Contents>> Disk::Open(const Path& file) const {
  SC_TRY(CheckWorks(file));
  if (auto contents = Find(file.native())) return contents;
  return Fail(code::kNotFound, "there is no file " + file.native());
}

std::shared_ptr<Disk::Contents> Disk::Create(std::string file) {
  auto contents = std::make_shared<Contents>();
  Record({.to = std::move(file), .contents = contents});
  return contents;
}

void Disk::Sync(Contents& contents) const {
  AwaitSync();
  contents.is_synced = true;
}

Result<std::vector<Disk::Entry>> Disk::List(const Path& folder) {
  SC_TRY(CheckWorks(folder));
  const std::string prefix = folder.native() + '/';
  std::vector<Entry> entries;
  for (auto file = files_.lower_bound(prefix);
       file != files_.end() && file->first.starts_with(prefix);) {
    if (const auto slash = file->first.find('/', prefix.size()); slash != std::string::npos) {
      file = files_.lower_bound(file->first.substr(0, slash) + static_cast<char>('/' + 1));
      continue;
    }
    entries.push_back({file->first.substr(prefix.size()), file->second->bytes.size()});
    ++file;
  }
  return entries;
}

Result<Disk::Space> Disk::Measure(const Path& /*folder*/) {
  return Space{.free_bytes = FreeBytes()};
}

Status Disk::Write(const Path& file, std::string_view bytes) {
  SC_TRY(CheckWorks(file));
  if (bytes.size() > FreeBytes()) return Fail(code::kDiskFull, "the disk is full");
  const auto contents = Create(file);
  contents->bytes = bytes;
  Sync(*contents);
  return {};
}

Status Disk::Append(const Path& file, std::string_view bytes) {
  const auto contents = SC_TRY(Open(file));
  if (bytes.size() > FreeBytes()) return Fail(code::kDiskFull, "the disk is full");
  contents->bytes += bytes;
  Sync(*contents);
  return {};
}

Status Disk::Shorten(const Path& file, std::uint64_t bytes) {
  const auto contents = SC_TRY(Open(file));
  contents->bytes.resize(bytes);
  Sync(*contents);
  return {};
}

Status Disk::Rename(const Path& from, const Path& to) {
  auto contents = SC_TRY(Open(from));
  Record({.from = from, .to = to, .contents = std::move(contents)});
  return {};
}

Status Disk::Remove(const Path& file) {
  SC_TRY(CheckWorks(file));
  Record({.from = file});
  return {};
}

Status Disk::SyncFolder(const Path& folder) {
  SC_TRY(CheckWorks(folder));
  Reach(Moment::kSync);
  AwaitSync();
  for (Edit& edit : std::exchange(unsynced_, {})) {
    if (IsIn(edit.from, folder.native()) || IsIn(edit.to, folder.native())) {
      MakeDurable(edit);
    } else {
      unsynced_.push_back(std::move(edit));
    }
  }
  return {};
}

Result<std::shared_ptr<const store::Mapping>> Disk::Map(const Path& file) {
  return std::make_shared<const Copy>(SC_TRY(Open(file))->bytes);
}

Result<Digest> Disk::DigestOnDisk(const Path& file) { return DigestOf(SC_TRY(Open(file))->bytes); }

Result<Bytes> Disk::Spill(const Path& /*folder*/, std::string_view bytes) {
  return Bytes::Own(std::string(bytes));
}

}  // namespace shellcube::simulate
