// One SQL connection's part of an export: see postgres/pure/export_stream.h.
#pragma once

#include <libpq-fe.h>

#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "postgres/pure/export_stream.h"

namespace shellcube::cli {

struct ExportSource {
  // For PQconnectdbParams. `dbname` may be a URL, and libpq's environment fills the gaps.
  std::vector<std::pair<const char*, std::string>> connection;
  std::string query;  // Or else:
  std::string table;
  std::vector<std::string> columns;
};

// Thread-safety: one thread at a time.
class ExportStream {
 public:
  // Starts the statement, and waits for its header.
  static Result<ExportStream> Open(const ExportSource& source, std::size_t part, std::size_t parts);
  // At most `connections` streams, which together have each row once, at one epoch.
  static Result<std::vector<ExportStream>> OpenAll(const ExportSource& source,
                                                   std::size_t connections);

  [[nodiscard]] const export_stream::Header& header() const { return header_; }
  [[nodiscard]] const std::string& query() const { return query_; }

  // The next message, which lasts until the next call. It is empty only once the gateway has said
  // that the statement succeeded.
  Result<std::string_view> Next();
  // After the last message. Otherwise whatever the statement wrote is rolled back.
  Status Commit() { return Execute("COMMIT", PGRES_COMMAND_OK); }

 private:
  Status Start(const ExportSource& source, std::size_t part, std::size_t parts);
  Status Execute(const char* statement, ExecStatusType status);
  Status Expect(ExecStatusType status);

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
  std::unique_ptr<char, decltype(&PQfreemem)> message_{nullptr, PQfreemem};
  std::string query_;
  export_stream::Header header_;
};

// For a message that makes no sense.
std::unexpected<Error> FailFromOtherFormat();

}  // namespace shellcube::cli
