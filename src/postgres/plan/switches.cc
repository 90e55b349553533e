#include "postgres/plan/switches.h"

#include "postgres/nodes.h"

namespace shellcube::postgres {
namespace {

constexpr auto kNames = std::to_array<std::string_view>(
    {"inline_functions",  "inline_with",     "recursion",    "share_limit",   "group_limits",
     "count_entities",    "partial_groups",  "narrow_joins", "entity_having", "decorrelate",
     "gather_tables",     "filter_gathered", "first_rows",   "rank_cutoffs",  "tie_entities",
     "repartition",       "split_windows",   "idle_sorts",   "idle_repeats",  "flat_joins",
     "entity_aggregates", "entity_steps",    "semi_joins",   "offer_limit"});
static_assert(kNames.size() == std::to_underlying(PlannerPass::kOfferLimit) + 1);

char* setting = nullptr;
std::uint32_t disabled = 0;  // A bit for each pass.

std::optional<std::uint32_t> Parse(const char* text) {
  List* names = NIL;
  if (!SplitIdentifierString(pstrdup(text), ',', &names)) return std::nullopt;
  std::uint32_t passes = 0;
  for (const char* name : Each<char>(names)) {
    const auto* found = std::ranges::find(kNames, name);
    if (found == kNames.end()) return std::nullopt;
    passes |= 1U << (found - kNames.begin());
  }
  return passes;
}

bool Check(char** text, void** extra, GucSource /*source*/) {
  const std::optional<std::uint32_t> passes = Parse(*text);
  if (!passes) {
    StringInfo known = makeStringInfo();
    for (const std::string_view name : kNames) appendStringInfo(known, " %s", CString(name));
    GUC_check_errhint("List any of these, with commas between them:%s.", known->data);
    return false;
  }
  *extra = guc_malloc(LOG, sizeof *passes);
  if (*extra != nullptr) *static_cast<std::uint32_t*>(*extra) = *passes;
  return *extra != nullptr;
}

void Assign(const char* /*text*/, void* extra) {
  const std::uint32_t passes = *static_cast<const std::uint32_t*>(extra);
  if (std::exchange(disabled, passes) != passes) ResetPlanCache();
}

}  // namespace

bool IsEnabled(PlannerPass pass) { return (disabled >> std::to_underlying(pass) & 1U) == 0; }

void WithoutPasses(std::initializer_list<PlannerPass> passes, absl::FunctionRef<void()> body) {
  const std::uint32_t before = disabled;
  for (const PlannerPass pass : passes) disabled |= 1U << std::to_underlying(pass);
  PG_TRY();
  {
    Entered(body);
  }
  PG_FINALLY();
  {
    disabled = before;
  }
  PG_END_TRY();
}

const char* NameOf(PlannerPass pass) { return CString(kNames[std::to_underlying(pass)]); }

void DefinePassSetting() {
  DefineCustomStringVariable("shellcube.disabled_passes", "The planner's passes that don't run.",
                             nullptr, &setting, "", PGC_USERSET, GUC_LIST_INPUT, Check, Assign,
                             nullptr);
}

}  // namespace shellcube::postgres
