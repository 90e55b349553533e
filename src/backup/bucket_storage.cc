#include <absl/strings/strip.h>

#include <format>

#include "backup/storage.h"
#include "load/input/bucket.h"
#include "load/input/s3.h"

namespace shellcube::backup {
namespace {

class BucketStorage : public Storage {
 public:
  BucketStorage(load::Bucket bucket, std::string_view url)
      : bucket_(std::move(bucket)),
        url_(absl::StripSuffix(url, "/")),
        prefix_(load::PrefixOf(url)) {}

  [[nodiscard]] Result<std::string> Get(const std::string& name) const override {
    return About("read", name, bucket_.GetWhole(prefix_ + name));
  }

  [[nodiscard]] Status Put(const std::string& name, std::string_view bytes) const override {
    return About("write", name, bucket_.Put(prefix_ + name, bytes));
  }

  [[nodiscard]] Result<std::vector<std::string>> List(const std::string& folder) const override {
    const std::string prefix = prefix_ + folder + "/";
    std::vector<std::string> names;
    for (const load::Bucket::Entry& entry : SC_TRY(About("list", folder, bucket_.List(prefix)))) {
      std::string name = entry.key.substr(prefix.size());
      if (!name.empty() && !name.contains('/')) names.push_back(std::move(name));
    }
    return names;
  }

  [[nodiscard]] Status Remove(const std::string& name) const override {
    return About("delete", name, bucket_.Remove(prefix_ + name));
  }

  [[nodiscard]] Status Sync(const std::string& /*folder*/) const override { return {}; }

  [[nodiscard]] std::optional<pb::ObjectPass> PassFor(const std::string& name,
                                                      bool writes) const override {
    pb::ObjectPass pass;
    pass.set_read_url(bucket_.Presign(prefix_ + name, /*writes=*/false));
    if (writes) pass.set_write_url(bucket_.Presign(prefix_ + name, /*writes=*/true));
    pass.set_authorities(load::TrustedAuthorities());
    return pass;
  }

 private:
  template <class T>
  [[nodiscard]] Result<T> About(std::string_view deed, const std::string& name,
                                Result<T> result) const {
    if (!result)
      result.error().cause =
          std::format("cannot {} {}/{}: {}", deed, url_, name, result.error().cause);
    return result;
  }

  load::Bucket bucket_;
  std::string url_;
  std::string prefix_;
};

}  // namespace

Result<std::unique_ptr<Storage>> OpenBucket(const std::string& url) {
  SC_TRY(load::CheckS3Name(url));
  return std::make_unique<BucketStorage>(SC_TRY(load::Bucket::Connect(load::BucketOf(url))), url);
}

}  // namespace shellcube::backup
