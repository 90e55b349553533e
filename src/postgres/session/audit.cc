#include "postgres/session/audit.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ctime>
#include <format>

#include "base/line_log.h"
#include "gateway/lock_share.h"
#include "postgres/nodes.h"
#include "postgres/session/log_allowance.h"
#include "postgres/session/shared_tables.h"
#include "postgres/session/snapshot.h"
#include "postgres/settings.h"

extern "C" {
#include <mb/pg_wchar.h>
}

namespace shellcube::postgres {
namespace {

struct Record {
  std::string_view statement;
  const char* parameters = nullptr;
  std::optional<std::uint64_t> epoch;
  const char* sqlstate = nullptr;
  const PlannedStmt* plan = nullptr;
  bool is_callers_text = false;
};

constexpr int kDateLength = 10;
// What is kept of a text that is cut. Hand-written statements are shorter.
constexpr std::size_t kCutBytes = 8 << 10;

Descriptor log_file;
std::string log_path;
bool is_name_synced = false;  // Whoever made the file may have died before it did that.
std::string unsynced;         // The last record, until it is durable.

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

// Returns whether it was cut.
bool AppendText(StringInfo line, const char* name, std::string_view text, bool whole) {
  const bool cut = !whole && text.size() > kCutBytes;
  if (cut) {
    appendStringInfo(line, ",\"%s_bytes\":%zu", name, text.size());
    text = text.substr(0, pg_mbcliplen(text.data(), static_cast<int>(text.size()), kCutBytes));
  }
  AppendField(line, name, text);
  return cut;
}

// Such as "visits (sex, cost)", for each fact table.
void AppendReads(StringInfo line, const PlannedStmt& plan) {
  StringInfo reads = makeStringInfo();
  for (const auto* read : Each<RTEPermissionInfo>(plan.permInfos)) {
    if (!TableIdOf(read->relid)) continue;
    appendStringInfo(reads, "%s%s (", reads->len > 0 ? ", " : "", get_rel_name(read->relid));
    const char* comma = "";
    for (int bit = -1; (bit = bms_next_member(read->selectedCols, bit)) >= 0; comma = ", ") {
      const auto column = static_cast<AttrNumber>(bit + FirstLowInvalidHeapAttributeNumber);
      appendStringInfo(reads, "%s%s", comma,
                       column == InvalidAttrNumber ? "*" : get_attname(read->relid, column, false));
    }
    appendStringInfoChar(reads, ')');
  }
  if (reads->len > 0) AppendField(line, "reads", reads->data);
}

std::string_view LineOf(const Record& record, bool whole) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  std::tm parts{};
  std::array<char, 32> time{};
  std::ignore = std::strftime(time.data(), time.size(), "%FT%T", gmtime_r(&now.tv_sec, &parts));
  StringInfo line = makeStringInfo();
  appendStringInfo(line, R"({"time":"%s.%06ldZ","pid":%d)", time.data(), now.tv_nsec / 1000,
                   MyProcPid);
  AppendField(line, "user", MyProcPort->user_name);
  AppendField(line, "client", MyProcPort->remote_host);
  if (record.epoch) appendStringInfo(line, ",\"epoch\":" UINT64_FORMAT, *record.epoch);
  if (record.sqlstate != nullptr) AppendField(line, "error", record.sqlstate);
  const bool cut = AppendText(line, "statement", record.statement, whole);
  if (record.parameters != nullptr) AppendText(line, "parameters", record.parameters, whole);
  if (record.plan != nullptr && (cut || record.is_callers_text)) AppendReads(line, *record.plan);
  appendStringInfoString(line, "}\n");
  return {line->data, static_cast<std::size_t>(line->len)};
}

// Whether log_path still leads to the open file, and that has all that this session wrote. It may
// have been renamed, deleted by a compressor, or truncated.
bool IsInPlace() {
  struct stat named{};
  struct stat opened{};
  return stat(log_path.c_str(), &named) == 0 && fstat(log_file.get(), &opened) == 0 &&
         named.st_dev == opened.st_dev && named.st_ino == opened.st_ino &&
         opened.st_size >= lseek(log_file.get(), 0, SEEK_CUR);
}

// False sets errno.
bool SyncFile() {
  struct stat opened{};
  return fstat(log_file.get(), &opened) == 0 &&
         AuditLogSyncs().Await(opened.st_ino, [] { return fdatasync(log_file.get()) == 0; });
}

// Backends append whole lines to one file, each with a single write. False sets errno.
bool Append(std::string_view line) {
  const std::string path = std::format("{}/audit-{}.jsonl", CurrentSettings().audit_directory,
                                       line.substr(line.find(':') + 2, kDateLength));
  if (path != log_path || !IsInPlace()) {
    if (!std::exchange(unsynced, {}).empty() && !SyncFile()) return false;
    const int file = open(path.c_str(), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (file < 0) return false;
    log_file = Descriptor(file);
    log_path = path;
    is_name_synced = false;
  }
  if (AuditLogIsTorn().exchange(false) && !EndLastLine(log_file)) {
    AuditLogIsTorn() = true;
    return false;
  }
  unsynced = line;
  const ssize_t written = write(log_file.get(), line.data(), line.size());
  if (written > 0) ChargeLog(written);
  if (written == std::ssize(line) || written < 0) return written >= 0;
  AuditLogIsTorn() = true;
  errno = ENOSPC;  // A short write sets none.
  return false;
}

// If the file was taken away before the last record was durable, the next file gets that too.
// False sets errno.
bool Sync() {
  while (!unsynced.empty()) {
    CHECK_FOR_INTERRUPTS();
    if (!SyncFile()) return false;
    if (IsInPlace()) {
      std::exchange(unsynced, {});
    } else if (const std::string line = unsynced; !Append(line)) {
      unsynced = line;
      return false;
    }
  }
  if (is_name_synced || log_path.empty()) return true;
  const Descriptor folder(open(CurrentSettings().audit_directory, O_RDONLY | O_CLOEXEC));
  return is_name_synced = folder.get() >= 0 && fsync(folder.get()) == 0;
}

enum class Written : std::uint8_t { kYes, kOverAllowance, kFailed };

Written Write(const Record& record) {
  std::string_view line = LineOf(record, /*whole=*/true);
  if (AllowanceAfter(line.size()) != Allowance::kAmple) line = LineOf(record, /*whole=*/false);
  if (AllowanceAfter(line.size()) == Allowance::kSpent && !current_role_is_superuser)
    return Written::kOverAllowance;
  // No fact leaves while a power cut could undo its record. That sync takes all earlier ones along.
  return Append(line) && (!record.epoch || Sync()) ? Written::kYes : Written::kFailed;
}

// The gateway must still take rights away, and purge, while its log is full.
void RaiseUnless(Written written) {
  const int reason = errno;
  if (written == Written::kYes || IsGatewaysOwn()) return;
  const char* remedy =
      "Ask an operator to make room on this gateway's log disk, or use another gateway.";
  if (written == Written::kOverAllowance) {
    Raise(ERRCODE_DISK_FULL,
          psprintf("cannot write the audit log: its disk is too full, with less space left than "
                   "user %s has logged today",
                   MyProcPort->user_name),
          remedy);
  }
  Raise(reason == ENOSPC || reason == EDQUOT ? ERRCODE_DISK_FULL : ERRCODE_IO_ERROR,
        psprintf("cannot write the audit log: %s", strerror(reason)), remedy);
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
    RaiseUnless(Write({.statement = is_role ? WithoutPassword(text) : text}));
  }
  // That reads the table with no executor.
  if (IsA(plan->utilityStmt, CopyStmt)) {
    const auto* copy = castNode(CopyStmt, plan->utilityStmt);
    if (copy->relation != nullptr && !copy->is_from) SyncAuditLog();
  }
  // So does this, if the cursor's rows have been stored.
  if (IsA(plan->utilityStmt, FetchStmt) && !castNode(FetchStmt, plan->utilityStmt)->ismove)
    SyncAuditLog();
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
}

// PostgreSQL's own log is on the same disk, and quotes statements and values at any length.
void LimitServerLog(ErrorData& error) {
  constexpr std::uint64_t kFixedFieldsBytes = 500;
  std::uint64_t bytes = kFixedFieldsBytes;
  for (const char* text : std::initializer_list<const char*>{
           error.message, error.detail, error.detail_log, error.hint, error.context,
           error.internalquery, error.hide_stmt ? nullptr : debug_query_string}) {
    if (text != nullptr) bytes += strlen(text);
  }
  const Allowance allowance = AllowanceAfter(bytes);
  if (allowance == Allowance::kAmple || (allowance == Allowance::kTight && bytes <= kCutBytes)) {
    ChargeLog(bytes);
  } else {
    error.output_to_server = false;
  }
}

void RecordMessage(ErrorData* error) {
  if (IsAudited() && IsNormalProcessingMode() && !in_error_recursion_trouble()) {
    if (IsGatewaysOwn()) {  // These may quote shared rows.
      error->hide_ctx = true;
      error->internalquery = nullptr;
    } else if (error->elevel == ERROR && debug_query_string != nullptr) {
      Write({.statement = WithoutPassword(debug_query_string),
             .sqlstate = unpack_sql_state(error->sqlerrcode)});
    }
    LimitServerLog(*error);
  }
  if (next_log != nullptr) next_log(error);
}

}  // namespace

void InstallAuditHooks() {
  ShareLogAllowances();
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  next_log = std::exchange(emit_log_hook, RecordMessage);
}

std::string_view TextOf(const QueryDesc* query) {
  return query != nullptr ? TextOfStatement(query->sourceText, query->plannedstmt) : "";
}

void AuditQuery(const QueryDesc* query, const QueryDesc* caller,
                std::optional<std::uint64_t> epoch) {
  if (!IsAudited()) return;
  Record record{.statement = TextOf(query), .epoch = epoch};
  // The keeper's statements quote shared rows, which a withdrawal must be able to purge.
  if (IsGatewaysOwn() &&
      (record.statement == gateway::kFindLockHoarders ||
       record.statement.contains("shellcube.as_keeper(")) &&
      !epoch)
    return;
  record.is_callers_text = record.statement.empty();
  if (record.statement.empty()) record.statement = TextOf(caller);
  if (record.statement.empty()) {
    record.statement = WithoutPassword(TextOfStatement(debug_query_string, nullptr));
  }
  if (query != nullptr) {
    record.plan = query->plannedstmt;
    if (query->params != nullptr && query->params->numParams > 0) {
      record.parameters = BuildParamLogString(query->params, nullptr, -1);
    }
  }
  RaiseUnless(Write(record));
}

void SyncAuditLog() {
  if (!IsGatewaysOwn()) RaiseUnless(Sync() ? Written::kYes : Written::kFailed);
}

}  // namespace shellcube::postgres
