// What the replays share. Cuboids were recorded one after another, each with its length.
#pragma once

#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <sys/mman.h>

#include <vector>

#include "base/file.h"
#include "fragment/run.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"

namespace shellcube {

inline Result<std::vector<pb::Cuboid>> ReadCuboids(const std::string& path, std::size_t most) {
  const std::string recorded = SC_TRY(ReadFile(path));
  google::protobuf::io::ArrayInputStream stream(recorded.data(), recorded.size());
  std::vector<pb::Cuboid> cuboids;
  for (pb::Cuboid cuboid;
       cuboids.size() < most &&
       google::protobuf::util::ParseDelimitedFromZeroCopyStream(&cuboid, &stream, nullptr);
       cuboid.Clear()) {
    cuboids.push_back(cuboid);
  }
  return cuboids;
}

inline Result<std::shared_ptr<const fragment::Run>> MapRun(const std::string& path) {
  const Descriptor file = SC_TRY(Descriptor::Open(path, O_RDONLY));
  const std::size_t size = std::filesystem::file_size(path);
  const auto* bytes = static_cast<char*>(mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0));
  return fragment::Run::Open({.view = {bytes, size}});
}

// The same for any order of the groups, so two builds can be seen to agree.
inline std::uint64_t Digest(const query::Partial& partial) {
  std::uint64_t digest = 0;
  for (const query::GroupTable& table : partial.tables) {
    for (std::size_t row = 0; row < table.rows; ++row) {
      std::uint64_t hash = 1;
      for (const Column& key : table.keys) hash = Mix(hash + key[row].value_or(-7));
      for (const query::States& states : table.aggregates) {
        hash = Mix(hash + states.column[row].value_or(-7));
        if (!states.sums.empty()) hash += static_cast<std::uint64_t>(states.sums[row]);
        if (!states.exact.empty()) hash += EncodeDouble(states.exact[row].Round());
      }
      digest += Mix(hash);
    }
  }
  return digest;
}

}  // namespace shellcube
