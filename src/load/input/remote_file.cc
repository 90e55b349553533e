#include "load/input/remote_file.h"

#include <absl/base/thread_annotations.h>
#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/util/future.h>
#include <arrow/util/thread_pool.h>

#include <algorithm>
#include <cstring>
#include <list>
#include <map>
#include <mutex>

#include "cluster/runtime/process.h"
#include "load/input/s3.h"

namespace shellcube::load {
namespace {

using Buffer = std::shared_ptr<arrow::Buffer>;

// A piece of a large row group needs a block for each column, so they can't be much larger.
constexpr std::int64_t kBlockBytes = 2 << 20;
constexpr std::int64_t kBlocksAhead = 8;

arrow::internal::ThreadPool& Fetchers() {
  static const auto kPool = arrow::internal::ThreadPool::Make(kS3Requests).ValueOrDie();
  return *kPool;
}

arrow::Future<Buffer> Fetch(const RemoteObject& object, std::int64_t start, std::int64_t bytes) {
  return arrow::DeferNotOk(Fetchers().Submit([&object, start, bytes]() -> arrow::Result<Buffer> {
    Result<std::string> content = object.fetch(start, bytes);
    if (!content) return arrow::Status::IOError(content.error().cause);
    return arrow::Buffer::FromString(*std::move(content));
  }));
}

// Thread-safety: any thread.
class Blocks {
 public:
  arrow::Future<Buffer> Get(const RemoteObject& object, std::int64_t number) {
    const std::scoped_lock lock(mutex_);
    const bool is_in_order = places_.contains({&object, number - 1});
    arrow::Future<Buffer> wanted = Ask(object, number);
    for (std::int64_t next = number + 1;
         is_in_order && next <= number + kBlocksAhead && next * kBlockBytes < object.bytes;
         ++next) {
      std::ignore = Ask(object, next);
    }
    for (; bytes_ > most_bytes_; by_use_.pop_front()) {
      bytes_ -= by_use_.front().bytes;
      places_.erase(by_use_.front().key);
    }
    return wanted;
  }

 private:
  using Key = std::pair<const void*, std::int64_t>;
  struct Block {
    Key key;
    std::int64_t bytes = 0;
    arrow::Future<Buffer> content;
  };

  arrow::Future<Buffer> Ask(const RemoteObject& object, std::int64_t number)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto [place, is_new] = places_.try_emplace({&object, number});
    if (is_new) {
      const std::int64_t start = number * kBlockBytes;
      const std::int64_t bytes = std::min(kBlockBytes, object.bytes - start);
      place->second =
          by_use_.emplace(by_use_.end(), place->first, bytes, Fetch(object, start, bytes));
      bytes_ += bytes;
    }
    by_use_.splice(by_use_.end(), by_use_, place->second);
    return place->second->content;
  }

  const std::uint64_t most_bytes_ = cluster::UsableMemoryBytes() / 8;
  std::mutex mutex_;
  std::list<Block> by_use_ ABSL_GUARDED_BY(mutex_);  // The latest is last.
  std::map<Key, std::list<Block>::iterator> places_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

class RemoteFile : public arrow::io::RandomAccessFile {
 public:
  explicit RemoteFile(const RemoteObject& object) : object_(object), size_(object.bytes) {}

  using RandomAccessFile::ReadAt;

  arrow::Result<std::int64_t> ReadAt(std::int64_t start, std::int64_t bytes, void* out) override {
    static Blocks& blocks = *new Blocks();
    if (start < 0 || bytes < 0) return arrow::Status::Invalid("an offset or a length is negative");
    bytes = Available(start, bytes);
    for (std::int64_t done = 0; done < bytes;) {
      const std::int64_t within = (start + done) % kBlockBytes;
      const std::int64_t taken = std::min(bytes - done, kBlockBytes - within);
      const arrow::Future<Buffer> coming = blocks.Get(object_, (start + done) / kBlockBytes);
      ARROW_RETURN_NOT_OK(coming.status());
      const Buffer& block = *coming.result();
      std::memcpy(static_cast<char*>(out) + done, block->data() + within, taken);
      done += taken;
    }
    return bytes;
  }

  arrow::Result<Buffer> ReadAt(std::int64_t start, std::int64_t bytes) override {
    ARROW_ASSIGN_OR_RAISE(Buffer buffer, arrow::AllocateBuffer(Available(start, bytes)));
    ARROW_RETURN_NOT_OK(ReadAt(start, bytes, buffer->mutable_data()));
    return buffer;
  }

  arrow::Result<std::int64_t> Read(std::int64_t bytes, void* out) override {
    return ReadAt(Advanced(bytes), bytes, out);
  }
  arrow::Result<Buffer> Read(std::int64_t bytes) override { return ReadAt(Advanced(bytes), bytes); }

  arrow::Status Seek(std::int64_t position) override {
    position_ = position;
    return arrow::Status::OK();
  }
  [[nodiscard]] arrow::Result<std::int64_t> Tell() const override { return position_; }
  arrow::Result<std::int64_t> GetSize() override { return size_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }

 private:
  [[nodiscard]] std::int64_t Available(std::int64_t start, std::int64_t bytes) const {
    return std::clamp<std::int64_t>(bytes, 0, size_ - std::clamp<std::int64_t>(start, 0, size_));
  }
  // Gives the position before.
  std::int64_t Advanced(std::int64_t bytes) {
    return std::exchange(position_, position_ + Available(position_, bytes));
  }

  const RemoteObject& object_;
  const std::int64_t size_;
  std::int64_t position_ = 0;
};

}  // namespace

InputFile ReadInBlocks(const RemoteObject& object) { return std::make_shared<RemoteFile>(object); }

void StopFetching() { std::ignore = Fetchers().Shutdown(/*wait=*/false); }

}  // namespace shellcube::load
