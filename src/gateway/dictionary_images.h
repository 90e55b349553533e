// Tables' dictionaries, as files that all of a gateway's backends map.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>

#include "base/bytes.h"
#include "base/error.h"
#include "net/rpc.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// The file is deleted with this object.
struct DictionaryImage {
  DictionaryImage() = default;
  DictionaryImage(const DictionaryImage&) = delete;
  DictionaryImage& operator=(const DictionaryImage&) = delete;
  ~DictionaryImage();

  std::filesystem::path path;
  std::vector<Digest> sources;
  std::vector<Bytes> deltas;  // Kept so that the next image fetches only what is new.
};
using DictionaryImagePtr = std::shared_ptr<const DictionaryImage>;

// Thread-safety: one thread at a time, never a network thread.
class DictionaryImages {
 public:
  // It owns `folder`, and empties it first.
  DictionaryImages(net::Network& network, const std::filesystem::path& folder);

  // `earlier` is the table's image at another version, or null.
  Result<DictionaryImagePtr> Make(const pb::State& state, const pb::Table& table,
                                  const DictionaryImagePtr& earlier);

 private:
  net::Network& network_;
  std::filesystem::path folder_;
};

}  // namespace shellcube::gateway
