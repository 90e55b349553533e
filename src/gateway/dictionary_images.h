// Tables' dictionaries, as files that all of a gateway's backends map.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <filesystem>
#include <future>
#include <memory>

#include "base/bytes.h"
#include "base/error.h"
#include "gateway/image_guard.h"
#include "net/rpc.h"
#include "proto/state.pb.h"
#include "schema/dictionary.h"

namespace shellcube::gateway {

// The file is deleted with this object.
struct DictionaryImage {
  DictionaryImage() = default;
  DictionaryImage(const DictionaryImage&) = delete;
  DictionaryImage& operator=(const DictionaryImage&) = delete;
  ~DictionaryImage();

  std::filesystem::path path;
  std::vector<Digest> sources;
  // Both are mapped files, kept so that the next image fetches and sorts only what is new.
  std::vector<Bytes> deltas;
  schema::Dictionary dictionary;
  ImageGuard guard;
};
using DictionaryImagePtr = std::shared_ptr<const DictionaryImage>;

// Thread-safety: one thread at a time, never a network thread.
class DictionaryImages {
 public:
  // It owns `folder`, and empties it first.
  DictionaryImages(net::Network& network, const std::filesystem::path& folder);

  // `earlier` is the table's image at another version, or null. It may be damaged.
  Result<DictionaryImagePtr> Make(const pb::State& state, const pb::Table& table,
                                  const DictionaryImagePtr& earlier);

  // The same, with no use of what was foreseen. Thread-safety: any but a network thread.
  [[nodiscard]] Result<DictionaryImagePtr> MakeAside(const pb::State& state, const pb::Table& table,
                                                     const DictionaryImagePtr& earlier) const;

  // Starts on an image that Make will probably be asked for, unless it is busy with another, or
  // `shard` doesn't just add to `earlier`.
  void Foresee(const pb::State& state, const pb::Shard& shard, DictionaryImagePtr earlier);
  // Call it now and then, so that the labels of a batch that failed don't stay.
  void ForgetUnwanted();
  // Waits until it has nothing that it began before that version, whose erasure it would outlive.
  void ForgetBefore(std::uint64_t version);

 private:
  struct Foreseen {
    std::vector<Digest> sources;
    std::uint64_t version = 0;
    std::chrono::steady_clock::time_point expires;
    std::future<Result<DictionaryImagePtr>> image;
  };

  [[nodiscard]] Result<DictionaryImagePtr> Build(const pb::State& state, const pb::Shard& shard,
                                                 const DictionaryImagePtr& earlier) const;
  [[nodiscard]] bool IsForeseeing() const;

  net::Network& network_;
  const std::filesystem::path folder_;
  Foreseen foreseen_;
};

}  // namespace shellcube::gateway
