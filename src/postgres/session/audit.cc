#include "postgres/session/audit.h"

#include <fcntl.h>
#include <unistd.h>

#include <ctime>

#include "postgres/settings.h"

namespace shellcube::postgres {
namespace {

struct Record {
  std::string_view statement;
  const char* parameters = nullptr;
  std::optional<std::uint64_t> epoch;
  const char* sqlstate = nullptr;
};

constexpr int kDateLength = 10;

Descriptor log_file;
std::string log_date;

bool IsAudited() { return *CurrentSettings().audit_directory != '\0' && MyProcPort != nullptr; }

std::string_view TextOfStatement(const char* source, const PlannedStmt* plan) {
  std::string_view text = source != nullptr ? source : "";
  if (plan == nullptr || plan->stmt_location < 0) return text;
  text.remove_prefix(std::min<std::size_t>(plan->stmt_location, text.size()));
  return plan->stmt_len > 0 ? text.substr(0, plan->stmt_len) : text;
}

std::string_view WithoutPassword(std::string_view statement) {
  constexpr std::string_view kWord = "password";
  const auto found = std::ranges::search(statement, kWord, {}, pg_ascii_tolower);
  return {statement.begin(), found.end()};
}

void AppendField(StringInfo line, const char* name, std::string_view value) {
  appendStringInfo(line, ",\"%s\":", name);
  escape_json_with_len(line, value.data(), static_cast<int>(value.size()));
}

// Backends append whole lines to one file, each with a single write.
bool Write(const Record& record) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  std::tm parts{};
  std::array<char, 32> time{};
  if (std::strftime(time.data(), time.size(), "%FT%T", gmtime_r(&now.tv_sec, &parts)) == 0) {
    return false;
  }
  if (const std::string_view date(time.data(), kDateLength); date != log_date) {
    const char* path = psprintf("%s/audit-%.*s.jsonl", CurrentSettings().audit_directory,
                                kDateLength, time.data());
    log_file = Descriptor(open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (log_file.get() < 0) return false;
    log_date = date;
  }

  StringInfoData line;
  initStringInfo(&line);
  appendStringInfo(&line, R"({"time":"%s.%06ldZ","pid":%d)", time.data(), now.tv_nsec / 1000,
                   MyProcPid);
  AppendField(&line, "user", MyProcPort->user_name);
  AppendField(&line, "client", MyProcPort->remote_host);
  if (record.epoch) appendStringInfo(&line, ",\"epoch\":" UINT64_FORMAT, *record.epoch);
  if (record.sqlstate != nullptr) AppendField(&line, "error", record.sqlstate);
  AppendField(&line, "statement", record.statement);
  if (record.parameters != nullptr) AppendField(&line, "parameters", record.parameters);
  appendStringInfoString(&line, "}\n");
  return write(log_file.get(), line.data, line.len) == line.len;
}

// An administrator must still be able to work on a gateway whose log is full.
void WriteOrRaise(const Record& record) {
  if (!Write(record) && !current_role_is_superuser) {
    Raise(ERRCODE_IO_ERROR, psprintf("cannot write the audit log: %s", strerror(errno)),
          "Ask an administrator to make room on this gateway's disk, or use another gateway.");
  }
}

ProcessUtility_hook_type next_utility = nullptr;
emit_log_hook_type next_log = nullptr;

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  if (context == PROCESS_UTILITY_TOPLEVEL && IsAudited()) {
    const std::string_view text = TextOfStatement(source, plan);
    const bool is_role =
        IsA(plan->utilityStmt, CreateRoleStmt) || IsA(plan->utilityStmt, AlterRoleStmt);
    WriteOrRaise({.statement = is_role ? WithoutPassword(text) : text});
  }
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
}

void RecordFailure(ErrorData* error) {
  if (error->elevel == ERROR && debug_query_string != nullptr && IsAudited() &&
      !in_error_recursion_trouble()) {
    Write({.statement = WithoutPassword(debug_query_string),
           .sqlstate = unpack_sql_state(error->sqlerrcode)});
  }
  if (next_log != nullptr) next_log(error);
}

}  // namespace

void InstallAuditHooks() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  next_log = std::exchange(emit_log_hook, RecordFailure);
}

void AuditQuery(const QueryDesc* query, std::optional<std::uint64_t> epoch) {
  if (!IsAudited()) return;
  Record record{.statement = TextOfStatement(debug_query_string, nullptr), .epoch = epoch};
  if (query != nullptr) {
    record.statement = TextOfStatement(query->sourceText, query->plannedstmt);
    if (query->params != nullptr && query->params->numParams > 0) {
      record.parameters = BuildParamLogString(query->params, nullptr, -1);
    }
  }
  WriteOrRaise(record);
}

}  // namespace shellcube::postgres
