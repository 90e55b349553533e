#include "load/input/remote_file.h"

#include <absl/base/thread_annotations.h>
#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/util/future.h>

#include <algorithm>
#include <cstring>
#include <list>
#include <map>
#include <mutex>

#include "cluster/runtime/process.h"

namespace shellcube::load {
namespace {

using Buffer = std::shared_ptr<arrow::Buffer>;

// A piece of a large row group needs a block for each column, so they can't be much larger.
constexpr std::int64_t kBlockBytes = 2 << 20;
constexpr std::int64_t kBlocksAhead = 8;

// Thread-safety: any thread.
class Blocks {
 public:
  arrow::Future<Buffer> Get(arrow::io::RandomAccessFile& object, std::int64_t size,
                            std::int64_t number) {
    const std::scoped_lock lock(mutex_);
    const bool is_in_order = places_.contains({&object, number - 1});
    arrow::Future<Buffer> wanted = Ask(object, size, number);
    for (std::int64_t next = number + 1;
         is_in_order && next <= number + kBlocksAhead && next * kBlockBytes < size; ++next) {
      std::ignore = Ask(object, size, next);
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

  arrow::Future<Buffer> Ask(arrow::io::RandomAccessFile& object, std::int64_t size,
                            std::int64_t number) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto [place, is_new] = places_.try_emplace({&object, number});
    if (is_new) {
      const std::int64_t start = number * kBlockBytes;
      const std::int64_t bytes = std::min(kBlockBytes, size - start);
      place->second =
          by_use_.emplace(by_use_.end(), place->first, bytes, object.ReadAsync(start, bytes));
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
  explicit RemoteFile(InputFile object)
      : object_(std::move(object)), size_(object_->GetSize().ValueOrDie()) {}

  using RandomAccessFile::ReadAt;

  arrow::Result<std::int64_t> ReadAt(std::int64_t start, std::int64_t bytes, void* out) override {
    static Blocks& blocks = *new Blocks();
    if (start < 0 || bytes < 0) return arrow::Status::Invalid("an offset or a length is negative");
    bytes = Available(start, bytes);
    for (std::int64_t done = 0; done < bytes;) {
      const std::int64_t within = (start + done) % kBlockBytes;
      const std::int64_t taken = std::min(bytes - done, kBlockBytes - within);
      const arrow::Future<Buffer> coming =
          blocks.Get(*object_, size_, (start + done) / kBlockBytes);
      ARROW_RETURN_NOT_OK(coming.status());
      const Buffer& block = *coming.result();
      if (block->size() < within + taken) return arrow::Status::IOError("it has become shorter");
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

  const InputFile object_;
  const std::int64_t size_;
  std::int64_t position_ = 0;
};

}  // namespace

InputFile ReadInBlocks(InputFile object) { return std::make_shared<RemoteFile>(std::move(object)); }

}  // namespace shellcube::load
