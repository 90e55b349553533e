#include "load/input/s3.h"

#include <absl/base/thread_annotations.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/filesystem/s3fs.h>
#include <arrow/io/interfaces.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <cstdlib>
#include <format>
#include <map>
#include <mutex>
#include <set>

#include "load/input/remote_file.h"

namespace shellcube::load {
namespace {

namespace fs = std::filesystem;
using Bucket = std::shared_ptr<arrow::fs::FileSystem>;

constexpr std::string_view kScheme = "s3://";

// BUCKET/KEY, as Arrow takes it.
std::string KeyOf(const fs::path& path) {
  return std::string(absl::StripSuffix(absl::StripPrefix(path.native(), kScheme), "/"));
}

std::string BucketOf(const fs::path& path) {
  const std::string key = KeyOf(path);
  return key.substr(0, key.find('/'));
}

template <class T>
Result<T> FromS3(arrow::Result<T> result, const fs::path& path) {
  if (result.ok()) return result.MoveValueUnsafe();
  return Fail(code::kIo,
              std::format("cannot read {}: {}", path.string(), result.status().message()),
              "Check that it exists, and the credentials, AWS_REGION and AWS_ENDPOINT_URL.");
}

// libcurl's own default is a file of the machine that built it.
std::string TrustedAuthorities() {
  for (const char* name : {"AWS_CA_BUNDLE", "SSL_CERT_FILE"}) {
    if (const char* given = std::getenv(name)) return given;  // NOLINT(concurrency-mt-unsafe)
  }
  for (const char* path : {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
                           "/etc/ssl/ca-bundle.pem"}) {
    if (std::error_code ignored; fs::exists(path, ignored)) return path;
  }
  return "";
}

arrow::Result<Bucket> Connect(const std::string& bucket) {
  ARROW_RETURN_NOT_OK(arrow::fs::EnsureS3Initialized());
  ARROW_RETURN_NOT_OK(arrow::io::SetIOThreadPoolCapacity(kS3Requests));
  ARROW_ASSIGN_OR_RAISE(auto options, arrow::fs::S3Options::FromUri(std::string(kScheme) + bucket));
  options.tls_ca_file_path = TrustedAuthorities();
  // The defaults would fail a long load at a stall of three seconds.
  options.connect_timeout = 5;
  options.request_timeout = 30;
  options.retry_strategy = arrow::fs::S3RetryStrategy::GetAwsDefaultRetryStrategy(8);
  return arrow::fs::S3FileSystem::Make(options);
}

PathKind KindIn(const arrow::fs::FileInfo& info) {
  if (info.IsFile()) return PathKind::kFile;
  return info.IsDirectory() ? PathKind::kFolder : PathKind::kMissing;
}

class S3 : public Storage {
 public:
  Result<PathKind> KindOf(const fs::path& path) override {
    const fs::path key = KeyOf(path);
    if (const std::scoped_lock lock(mutex_); folders_.contains(key.parent_path())) {
      if (folders_.contains(key)) return PathKind::kFolder;
      return folders_[key.parent_path()].contains(key.filename()) ? PathKind::kFile
                                                                  : PathKind::kMissing;
    }
    return KindIn(SC_TRY(FromS3(SC_TRY(Reach(path))->GetFileInfo(key.string()), path)));
  }

  Result<std::vector<fs::path>> Children(const fs::path& folder) override {
    const Bucket bucket = SC_TRY(Reach(folder));
    const std::scoped_lock lock(mutex_);
    if (!folders_.contains(KeyOf(folder))) folders_.merge(SC_TRY(ListAllUnder(*bucket, folder)));
    std::vector<fs::path> children;
    for (const std::string& name : folders_[KeyOf(folder)]) children.push_back(folder / name);
    return children;
  }

  fs::path RealPath(const fs::path& file) override { return std::string(kScheme) + KeyOf(file); }

  Result<Stamp> StampOf(const fs::path& file) override {
    const InputFile object = SC_TRY(FromS3(SC_TRY(Reach(file))->OpenInputFile(KeyOf(file)), file));
    const auto headers = SC_TRY(FromS3(object->ReadMetadata(), file));
    Stamp stamp{.bytes = static_cast<std::uint64_t>(SC_TRY(FromS3(object->GetSize(), file)))};
    for (const char* name : {"ETag", "VersionId", "Last-Modified"})
      stamp.version += headers->Get(name).ValueOr("") + "\n";
    const std::scoped_lock lock(mutex_);
    if (objects_.try_emplace(KeyOf(file), object, stamp).first->second.stamp != stamp)
      return ChangedWhileRead(file);
    return stamp;
  }

  Result<InputFile> Open(const fs::path& file) override {
    if (const std::scoped_lock lock(mutex_); objects_.contains(KeyOf(file)))
      return ReadInBlocks(objects_[KeyOf(file)].file);
    SC_TRY(StampOf(file));
    return Open(file);
  }

 private:
  // The names in each, by its key.
  using Folders = std::map<std::string, std::set<std::string>>;
  struct Object {
    InputFile file;
    Stamp stamp;
  };

  // A request for each thousand objects, however many partitions they are in.
  static Result<Folders> ListAllUnder(arrow::fs::FileSystem& bucket, const fs::path& top) {
    arrow::fs::FileSelector all;
    all.base_dir = KeyOf(top);
    all.recursive = true;
    const arrow::fs::FileInfoVector entries = SC_TRY(FromS3(bucket.GetFileInfo(all), top));
    Folders folders = {{all.base_dir, {}}};
    for (const arrow::fs::FileInfo& entry : entries) {
      std::string folder = all.base_dir;
      const std::string_view below = absl::StripPrefix(entry.path(), all.base_dir);
      for (const std::string_view name : absl::StrSplit(below, '/', absl::SkipEmpty())) {
        folders[folder].emplace(name);
        folder += std::format("/{}", name);
      }
      if (entry.IsDirectory()) folders.try_emplace(folder);
    }
    for (const arrow::fs::FileInfo& entry : entries) {
      // Some tools mark a folder with an empty object of its name.
      if (entry.size() > 0 && (entry.path().contains("//") || folders.contains(entry.path()))) {
        return Fail(
            code::kInvalid,
            std::format("{}{} has a name that no file in a folder could", kScheme, entry.path()),
            "Rename it, so that it has no // and is not also a folder.");
      }
    }
    return folders;
  }

  Result<Bucket> Reach(const fs::path& path) {
    const std::scoped_lock lock(mutex_);
    Bucket& bucket = buckets_[BucketOf(path)];
    if (!bucket) bucket = SC_TRY(FromS3(Connect(BucketOf(path)), path));
    return bucket;
  }

  std::mutex mutex_;
  std::map<std::string, Bucket> buckets_ ABSL_GUARDED_BY(mutex_);
  Folders folders_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Object> objects_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

bool IsS3(const fs::path& path) {
  if (!path.native().starts_with(kScheme)) return false;
  const std::string bucket = BucketOf(path);
  return !bucket.empty() && std::ranges::all_of(bucket, [](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
  });
}

Storage& S3Storage() {
  static S3& storage = *new S3();  // The SDK has gone by the time that statics are destroyed.
  return storage;
}

void CloseS3() {
  if (arrow::fs::IsS3Initialized()) std::ignore = arrow::fs::FinalizeS3();
}

}  // namespace shellcube::load
