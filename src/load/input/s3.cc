#include "load/input/s3.h"

#include <absl/base/thread_annotations.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>
#include <map>
#include <mutex>
#include <ranges>
#include <set>

#include "load/input/bucket.h"
#include "load/input/remote_file.h"

namespace shellcube::load {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kScheme = "s3://";

// BUCKET/KEY, without a folder's last slash.
std::string NameOf(const fs::path& path) {
  return std::string(absl::StripSuffix(absl::StripPrefix(path.native(), kScheme), "/"));
}

std::string KeyOf(const fs::path& path) {
  return std::string(absl::StripSuffix(PrefixOf(path), "/"));
}

// The SDK or the server would take such a key for another.
Status CheckName(const std::string& name) {
  for (const std::string_view part : absl::StrSplit(name, '/')) {
    if (!part.empty() && part != "." && part != "..") continue;
    return Fail(code::kInvalid,
                std::format("{}{} has a name that no file in a folder could", kScheme, name),
                "Use a name that has no //, /./ or /../ in it, and no / at its end.");
  }
  return {};
}

template <class T>
Result<T> About(const fs::path& path, Result<T> result) {
  if (!result)
    result.error().cause = std::format("cannot read {}: {}", path.string(), result.error().cause);
  return result;
}

class S3 : public Storage {
 public:
  Result<PathKind> KindOf(const fs::path& path) override {
    const fs::path name = NameOf(path);
    {
      const std::scoped_lock lock(mutex_);
      if (const auto known = kinds_.find(path.native()); known != kinds_.end())
        return known->second;
      if (folders_.contains(name.parent_path())) {
        if (folders_.contains(name)) return PathKind::kFolder;
        return folders_[name.parent_path()].contains(path.filename()) ? PathKind::kFile
                                                                      : PathKind::kMissing;
      }
    }
    const PathKind kind = SC_TRY(AskKind(path));
    const std::scoped_lock lock(mutex_);
    return kinds_.try_emplace(path.native(), kind).first->second;
  }

  Result<std::vector<fs::path>> Children(const fs::path& folder) override {
    const Bucket* bucket = SC_TRY(Reach(folder));
    const std::scoped_lock lock(mutex_);
    if (!folders_.contains(NameOf(folder))) folders_.merge(SC_TRY(ListAllUnder(*bucket, folder)));
    std::vector<fs::path> children;
    for (const std::string& name : folders_[NameOf(folder)]) children.push_back(folder / name);
    return children;
  }

  fs::path RealPath(const fs::path& file) override { return std::string(kScheme) + NameOf(file); }

  Result<Stamp> StampOf(const fs::path& file) override {
    const Bucket* bucket = SC_TRY(Reach(file));
    const std::optional<Bucket::Version> version = SC_TRY(About(file, bucket->Head(KeyOf(file))));
    if (!version)
      return Fail(code::kIo, std::format("cannot read {}: it does not exist", file.string()));
    RemoteObject remote{.bytes = version->bytes,
                        .fetch = std::bind_front(&Bucket::Get, bucket, KeyOf(file), *version)};
    const std::scoped_lock lock(mutex_);
    if (objects_.try_emplace(NameOf(file), std::move(remote), *version).first->second.version !=
        *version) {
      return ChangedWhileRead(file);
    }
    return Stamp{.bytes = static_cast<std::uint64_t>(version->bytes), .version = version->tag};
  }

  Result<InputFile> Open(const fs::path& file) override {
    if (const std::scoped_lock lock(mutex_); objects_.contains(NameOf(file)))
      return ReadInBlocks(objects_[NameOf(file)].remote);
    SC_TRY(StampOf(file));
    return Open(file);
  }

  void Close() {
    const std::scoped_lock lock(mutex_);
    for (const Bucket& bucket : buckets_ | std::views::values) bucket.Cancel();
    if (!objects_.empty()) StopFetching();
    buckets_.clear();
    Bucket::StopSdk();
  }

 private:
  // The names in each, by its own whole name.
  using Folders = std::map<std::string, std::set<std::string>>;
  struct Object {
    RemoteObject remote;
    Bucket::Version version;
  };

  // One key may be both an object and a prefix, and credentials may be good for only one of them.
  Result<PathKind> AskKind(const fs::path& path) {
    SC_TRY(CheckName(NameOf(path)));
    const Bucket* bucket = SC_TRY(Reach(path));
    const auto below = About(path, bucket->List(PrefixOf(path), /*one_will_do=*/true));
    if (!below && !below.error().Is(code::kDenied)) return std::unexpected(below.error());
    const bool is_folder = below && !below->empty();
    std::optional<Bucket::Version> object;
    if (path.has_filename() && !KeyOf(path).empty()) {
      const auto head = About(path, bucket->Head(KeyOf(path)));
      if (!head && !(is_folder && head.error().Is(code::kDenied)))
        return std::unexpected(head.error());
      object = head.value_or(std::nullopt);
    }
    if (is_folder && object && object->bytes > 0) return Twofold(path.string());
    if (is_folder) return PathKind::kFolder;
    if (object) return PathKind::kFile;
    return below.transform([](const auto&) { return PathKind::kMissing; });
  }

  // An empty object is not: some tools mark a folder with one of its name.
  static std::unexpected<Error> Twofold(const std::string& url) {
    return Fail(code::kInvalid, std::format("{} is both an object and a folder", url),
                std::format("Rename the object or, for the folder alone, write {}/", url));
  }

  static Result<Folders> ListAllUnder(const Bucket& bucket, const fs::path& top) {
    const std::string prefix = PrefixOf(top);
    const std::vector<Bucket::Entry> entries = SC_TRY(About(top, bucket.List(prefix)));
    Folders folders = {{NameOf(top), {}}};
    for (const Bucket::Entry& entry : entries) {
      std::string folder = NameOf(top);
      const std::string_view below = std::string_view(entry.key).substr(prefix.size());
      for (const std::string_view name : absl::StrSplit(below, '/', absl::SkipEmpty())) {
        folders[folder].emplace(name);
        folder += std::format("/{}", name);
      }
      if (entry.key.ends_with('/')) folders.try_emplace(folder);
    }
    for (const Bucket::Entry& entry : entries) {
      if (entry.bytes == 0 || entry.key.ends_with('/')) continue;  // A folder's marker.
      const std::string name = std::format("{}/{}", BucketOf(top), entry.key);
      SC_TRY(CheckName(name));
      if (folders.contains(name)) return Twofold(std::string(kScheme) + name);
    }
    return folders;
  }

  Result<const Bucket*> Reach(const fs::path& path) {
    const std::string name = BucketOf(path);
    const std::scoped_lock lock(mutex_);
    if (!buckets_.contains(name))
      buckets_.emplace(name, SC_TRY(About(path, Bucket::Connect(name))));
    return &buckets_.at(name);
  }

  std::mutex mutex_;
  std::map<std::string, Bucket> buckets_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, PathKind> kinds_ ABSL_GUARDED_BY(mutex_);  // Of paths in no listed folder.
  Folders folders_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Object> objects_ ABSL_GUARDED_BY(mutex_);
};

S3& TheS3() {
  static S3& storage = *new S3();  // The SDK has gone by the time that statics are destroyed.
  return storage;
}

}  // namespace

std::string BucketOf(const fs::path& path) {
  const std::string name = NameOf(path);
  return name.substr(0, name.find('/'));
}

std::string PrefixOf(const fs::path& path) {
  return (NameOf(path) + "/").substr(BucketOf(path).size() + 1);
}

Status CheckS3Name(const fs::path& path) { return CheckName(NameOf(path)); }

bool IsS3(const fs::path& path) {
  if (!path.native().starts_with(kScheme)) return false;
  const std::string bucket = BucketOf(path);
  return !bucket.empty() && std::ranges::all_of(bucket, [](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
  });
}

Storage& S3Storage() { return TheS3(); }

void CloseS3() { TheS3().Close(); }

}  // namespace shellcube::load
