#include "cli/members/etcd_identity.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>

#include <fstream>
#include <string>

#include "proto/etcd_log.pb.h"

namespace shellcube::cli {
namespace {

using google::protobuf::io::CodedInputStream;

// A record follows eight bytes, which have its length, and that of its padding in the highest.
bool ReadRecord(CodedInputStream& log, pb::EtcdLogRecord& record) {
  std::uint64_t frame = 0;
  std::string bytes;
  return log.ReadLittleEndian64(&frame) && log.ReadString(&bytes, static_cast<int>(frame)) &&
         log.Skip(static_cast<int>((frame >> 56U) & 7U)) && record.ParseFromString(bytes);
}

}  // namespace

std::optional<EtcdIdentity> ReadEtcdIdentity(const std::filesystem::path& log_folder) {
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(log_folder, unreadable)) {
    if (entry.path().extension() != ".wal") continue;
    std::ifstream file(entry.path(), std::ios::binary);
    google::protobuf::io::IstreamInputStream stream(&file);
    CodedInputStream log(&stream);
    pb::EtcdLogRecord checksum;
    pb::EtcdLogRecord second;
    if (pb::EtcdLogMetadata metadata; ReadRecord(log, checksum) && ReadRecord(log, second) &&
                                      metadata.ParseFromString(second.data())) {
      return EtcdIdentity{metadata.member(), metadata.cluster()};
    }
  }
  return std::nullopt;
}

}  // namespace shellcube::cli
