// The command that writes a table or a query's rows to a Parquet file: see docs/guide/extracts.md.
#include <parquet/exception.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <format>
#include <mutex>
#include <print>
#include <ranges>
#include <thread>

#include "cli/command.h"
#include "cli/connection.h"
#include "cli/export/parquet_file.h"
#include "cli/export/row_group.h"
#include "cli/export/stream.h"
#include "cli/progress_bar.h"
#include "cli/tables/table_session.h"

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;
using export_stream::Message;

// Each keeps a core busy, and holds a row group of up to 300 MB.
constexpr unsigned kMostDefaultConnections = 16;
constexpr unsigned kMostConnections = 64;

struct ExportOptions {
  ExportSource source;
  fs::path file;
  std::string url;
  fs::path cluster;
  std::string gateway;
  std::string user{cluster::kAdministrator};
  unsigned connections =
      std::clamp(std::thread::hardware_concurrency() / 2, 1U, kMostDefaultConnections);
  bool overwrites = false;
};

template <class Body>
Status CatchingArrow(const fs::path& file, Body body) {
  try {
    return body();
  } catch (const parquet::ParquetException& exception) {
    return Fail(code::kIo, std::format("cannot write {}: {}", file.string(), exception.what()));
  }
}

std::unexpected<Error> Exists(const fs::path& file) {
  return Fail(code::kDuplicate, std::format("{} exists", file.string()),
              "Give another name, or --overwrite.");
}

class Exporter {
 public:
  // It adds what it reads to `digits`, which has an entry for each field.
  Exporter(const fs::path& path, const export_stream::Header& header, std::vector<Digits>& digits)
      : path_(path), header_(header), file_(path, *SchemaOf(header.fields)), digits_(digits) {}

  // False if some value doesn't fit its field. It then leaves no file.
  Result<bool> Run(std::vector<ExportStream>& streams, bool overwrites) {
    const std::string query = streams.front().query();
    {
      const ProgressBar bar([this] { return Progress(); });
      std::vector<std::jthread> threads;
      for (ExportStream& stream : streams) {
        threads.emplace_back([&] {
          const Status copied = CatchingArrow(path_, [&] { return Copy(std::move(stream)); });
          if (!copied && !has_failed_.exchange(true)) failure_ = copied;
        });
      }
    }
    SC_TRY(failure_);
    if (!fits_) return false;
    const auto notes = arrow::key_value_metadata({"shellcube.epoch", "shellcube.query"},
                                                 {std::to_string(header_.epoch), query});
    if (!file_.Finish(notes, overwrites)) return Exists(path_);
    std::println("exported {} at epoch {} to {}", Counted(rows_, "row"), header_.epoch,
                 path_.string());
    return true;
  }

 private:
  Status Copy(ExportStream stream) {
    RowGroup group(header_.fields);
    while (!has_failed_) {
      const std::string_view message = SC_TRY(stream.Next());
      if (message.empty()) break;
      Unpacker in(message);
      const auto kind = static_cast<Message>(in.Number());
      if (kind == Message::kRows) {
        rows_ += SC_TRY(group.Add(in));
      } else if (kind == Message::kGroupEnd) {
        const auto rows = group.Finish();
        if (!group.Fits()) fits_ = false;
        if (fits_) file_.Add(*rows);
      } else {
        return FailFromOtherFormat();
      }
    }
    if (fits_ && !has_failed_) SC_TRY(stream.Commit());
    const std::scoped_lock lock(mutex_);
    for (std::size_t field = 0; field < digits_.size(); ++field)
      digits_[field].Add(group.digits(field));
    return {};
  }

  [[nodiscard]] ProgressBar::State Progress() const {
    if (header_.total_rows == 0) return {.text = Counted(rows_, "row")};
    return {.percent = 100 * rows_ / header_.total_rows,
            .text = std::format("{} of {}", Counted(rows_, "row"), header_.total_rows)};
  }

  fs::path path_;
  export_stream::Header header_;
  ParquetFile file_;
  std::mutex mutex_;  // For `digits_`.
  std::vector<Digits>& digits_;
  std::atomic<bool> fits_ = true;
  std::atomic<std::uint64_t> rows_ = 0;
  std::atomic<bool> has_failed_ = false;
  Status failure_;  // The first.
};

// A file has one type for each column, and only all of a numeric's values show which it needs.
Status ExportExactly(const ExportOptions& options) {
  for (std::vector<Digits> digits;;) {
    auto streams = SC_TRY(ExportStream::OpenAll(options.source, options.connections));
    export_stream::Header header = streams.front().header();
    digits.resize(header.fields.size());
    for (auto [field, needed] : std::views::zip(header.fields, digits)) {
      if (needed.Fit(field) == field) continue;
      field = needed.Fit(field);
      const bool is_text = field.type == export_stream::Type::kText;
      spdlog::warn("{} is written as {}, so that no value is rounded. A cast chooses another type",
                   field.name, is_text ? "text" : std::format("decimal(38,{})", field.scale));
    }
    if (SC_TRY(Exporter(options.file, header, digits).Run(streams, options.overwrites))) return {};
  }
}

Status Export(ExportOptions options) {
  if (!options.overwrites && fs::exists(options.file)) return Exists(options.file);
  if (fs::exists(options.file) && !fs::is_regular_file(options.file)) {
    return Fail(code::kInvalid, std::format("{} is not a file", options.file.string()),
                "Give --to the name of a file.");
  }
  if (!options.url.empty()) {
    options.source.connection = {{"dbname", options.url}};
  } else if (!options.cluster.empty()) {
    const cluster::Config config = SC_TRY(cluster::Config::Load(options.cluster));
    const cluster::Member gateway = SC_TRY(PrepareSqlClient(config, options.gateway, options.user));
    options.source.connection = {{"host", gateway.host},
                                 {"port", std::to_string(gateway.sql_port)},
                                 {"user", options.user},
                                 {"dbname", std::string(cluster::kDatabase)}};
  } else {
    return Fail(code::kInvalid, "no gateway is named", "Give --url or --cluster.");
  }
  return CatchingArrow(options.file, [&] { return ExportExactly(options); });
}

const Command kExport(
    "export", "Writes a table or a query's rows to a Parquet file", [](CLI::App& app) -> Action {
      auto options = std::make_shared<ExportOptions>();
      CLI::App& rows = *app.add_option_group("Rows")->require_option(1);
      CLI::Option* table = rows.add_option("--table", options->source.table, "A table or a view");
      rows.add_option("-c,--query", options->source.query, "A SELECT statement");
      app.add_option("--columns", options->source.columns, "Only these, with commas between them")
          ->delimiter(',')
          ->needs(table);
      app.add_option("--to", options->file, "The file to write")->type_name("FILE")->required();
      app.add_flag("--overwrite", options->overwrites,
                   "Replaces the file, once the new one is whole");
      CLI::Option* url = app.add_option(
          "--url", options->url,
          "A gateway, as postgresql://USER@HOST:PORT/shellcube, in place of --cluster");
      AddClusterOption(app, options->cluster);
      app.get_option("--cluster")->required(false);
      app.add_option("-U,--user", options->user, "The SQL user")
          ->capture_default_str()
          ->excludes(url);
      app.add_option("--gateway", options->gateway, "Which one; by default the first that serves")
          ->excludes(url);
      app.add_option("--connections", options->connections, "How many to use for a large export")
          ->check(CLI::Range(1U, kMostConnections));
      return [options] { return Export(*options); };
    });

}  // namespace
}  // namespace shellcube::cli
