#include "cli/tables/table_session.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <print>

#include "base/parallel.h"
#include "cli/connection.h"

namespace shellcube::cli {
namespace {

constexpr int kDefaultTimeoutS = 1800;

// Says each reason once, in place of any progress bar.
void Tell(const std::string& reason) {
  static std::mutex mutex;
  static std::string last;
  const std::scoped_lock lock(mutex);
  if (std::exchange(last, reason) == reason) return;
  std::println(stderr, "{}{}", isatty(STDERR_FILENO) != 0 ? "\r\x1b[K" : "", reason);
}

template <class T>
void AddChoice(CLI::App& app, const std::string& name, T& chosen,
               const std::map<std::string, T>& choices, const std::string& help) {
  app.add_option_function<std::string>(
         name, [&chosen, choices](const std::string& word) { chosen = choices.at(word); }, help)
      ->check(CLI::IsMember(choices));
}

}  // namespace

ClusterAction WithSession(CLI::App& app, std::function<Status(const load::Session&)> work) {
  auto timeout_s = std::make_shared<int>(kDefaultTimeoutS);
  app.add_option("--timeout", *timeout_s,
                 "Seconds to wait for another writer, or for the cluster to recover")
      ->check(CLI::Range(1, 7 * 86'400))
      ->capture_default_str();
  return [timeout_s, work = std::move(work)](const cluster::Config& config) -> Status {
    const int threads = std::clamp(static_cast<int>(CoreCount()) / 4, 1, 8);
    const auto in_session = [&](cluster::Cluster& cluster) {
      return work({.config = config,
                   .cluster = cluster,
                   .timeout = std::chrono::seconds(*timeout_s),
                   .tell = Tell});
    };
    return WithCluster(config, in_session, threads);
  };
}

void AddTableOption(CLI::App& app, std::string& table) {
  app.add_option("--table", table, "The table's name")->type_name("NAME")->required();
}

void AddEncodingOption(CLI::App& app, std::string& encoding) {
  app.add_option("--encoding", encoding, "Of text that isn't UTF-8, such as windows-1252")
      ->type_name("NAME");
}

void AddReadOptions(CLI::App& app, load::ReadOptions& options) {
  AddEncodingOption(app, options.encoding);
  app.add_option_function<std::string>(
         "--delimiter",
         [&options](const std::string& word) {
           const bool is_tab = word == "tab" || word == "\\t";
           if (!is_tab && word.size() != 1) {
             throw CLI::ValidationError("--delimiter", "give one character, or 'tab'");
           }
           options.delimiter = is_tab ? '\t' : word.front();
         },
         "What separates CSV fields, if not a comma, semicolon, tab or bar")
      ->type_name("CHARACTER");
  AddChoice(app, "--decimal", options.spelling.decimal_mark,
            {{"point", load::DecimalMark::kPoint}, {"comma", load::DecimalMark::kComma}},
            "The decimal mark, where a file doesn't show it");
  AddChoice(app, "--date-order", options.spelling.date_order,
            {{"dmy", load::DateOrder::kDayFirst}, {"mdy", load::DateOrder::kMonthFirst}},
            "Whether day or month comes first, where a file doesn't show it");
  app.add_flag("--trim", options.trim, "Drop the spaces around CSV text, which are otherwise kept");
  app.add_option("--null", options.nulls, "A CSV field that means NULL, such as NA; repeatable")
      ->allow_extra_args(false);
}

}  // namespace shellcube::cli
