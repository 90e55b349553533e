#include "postgres/compile/compiler.h"

#include "postgres/compile/steps.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/statement.h"
#include "postgres/session/traffic.h"
#include "query/relation/exchange.h"

namespace shellcube::postgres {
namespace {

constexpr std::string_view kDataErrors = "22";  // Their class of SQLSTATE.
constexpr std::size_t kMostEntryBytes = 24;     // In a message, with some to spare for the terms.

}  // namespace

Compiler::Compiler(const Snapshot& snapshot, const Request& request, CompileOptions options)
    : snapshot_(snapshot),
      table_(snapshot.Table(request.table)),
      request_(request),
      arena_(NewArena()),
      terms_(arena_),
      options_(options),
      grain_(request.per_entity ? pb::Cuboid::ENTITIES : pb::Cuboid::FACTS) {
  if (request.entity != InvalidAttrNumber &&
      table_.description().schema().entity().name() !=
          get_attname(request.table, request.entity, false)) {
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
          psprintf("table \"%s\" has been replaced by one with another entity",
                   table_.name().c_str()),
          "Connect again.");
  }
}

void Compiler::AddSteps() {
  if (request_.steps != NIL) (steps_ = New<Steps>(*this))->Compile();
}

void Compiler::SetLookup(const JoinPass& pass) {
  passes_[static_cast<std::size_t>(pass.varno - kFirstJoinedVarno)] = &pass;
}

void Compiler::SetPasses(std::span<const JoinPass* const> passes) {
  weight_ = nullptr;
  for (const JoinPass* pass : passes) {
    SetLookup(*pass);
    if (pass->weight == nullptr) continue;
    weight_ = weight_ == nullptr ? pass->weight
                                 : terms_.Apply(pb::Expr::MULTIPLY, {weight_, pass->weight});
  }
}

pb::Cuboid& Compiler::NewCuboid() {
  auto& cuboid = NewMessage<pb::Cuboid>(arena_);
  cuboid.set_grain(grain_);
  const Term filter = terms_.All(guards_);
  if (!IsTrue(filter)) cuboid.unsafe_arena_set_allocated_filter(Shared(filter));
  return cuboid;
}

void Compiler::DrawForTerms() {
  const std::size_t undrawn = arena_->SpaceAllocated() - drawn_for_terms_;
  if (undrawn < kSizeableBytes) return;
  DrawMemory(undrawn);
  drawn_for_terms_ += undrawn;
}

Term Compiler::EntityColumn() {
  const pb::TableSchema& schema = table_.description().schema();
  return schema.has_entity() ? terms_.Leaf(pb::Expr::COLUMN, schema.entity().id(), false) : nullptr;
}

std::uint64_t Compiler::facts() const {
  const pb::PinnedTable& table = table_.description();
  return StatementPolicies().Restrict(table.schema()) ? kHighest : table.rows();
}

void Compiler::CheckSendable(const pb::Cuboid& cuboid) const {
  if (blocked_) Raise(ERRCODE_INTERNAL_ERROR, "a request lacks a probe that it needs");
  CheckLimits(cuboid);
}

Pieces& Compiler::InPieces(pb::Cuboid& cuboid) {
  CheckSendable(cuboid);
  AddEntityAggregates(cuboid);
  auto& numbered = NewMessage<pb::Cuboid>(arena_) = cuboid;
  RestoreEntityNumbers();
  return *New<Pieces>(snapshot_, table_, numbered);
}

void Compiler::RestoreEntityNumbers() {
  for (const auto& [number, entry] : std::views::enumerate(entity_aggregates_))
    Shared(entry.leaf)->set_value(number);
}

Outcome Compiler::Send(pb::Cuboid& cuboid, bool plan_only) {
  const auto unsent = [this] {
    auto& reply = NewMessage<pb::BackendReply>(arena_);
    reply.mutable_failure()->set_sqlstate(code::kLimit);
    return Outcome{.reply = &reply};
  };
  if (has_long_numerics_ && !IsWithinLimits(cuboid, kMaxRequestBytes / kMostEntryBytes)) {
    retry_.emplace(options_).probes_long_numerics = true;
    return unsent();
  }
  CheckSendable(cuboid);
  if (has_slow_way_ && cuboid.ByteSizeLong() > kMaxRequestBytes) {
    retry_.emplace(options_).is_patient = true;
    return unsent();
  }
  AddEntityAggregates(cuboid);
  if (largest_probed_ != nullptr && cuboid.ByteSizeLong() > kMaxRequestBytes)
    RefuseInputs(largest_probed_, most_probed_);
  const Outcome outcome = snapshot_.Run(table_, cuboid, plan_only, options_.slices);
  RestoreEntityNumbers();
  if (outcome.reply->has_run()) reports_.push_back(&outcome.reply->run());
  return outcome;
}

const query::AnswerTable* Compiler::Ask(pb::Cuboid& cuboid) {
  blocked_ = blocked_ || !may_probe();
  if (retry_ || !may_probe()) return nullptr;
  const Outcome outcome = Send(cuboid);
  if (!Accept(outcome)) return nullptr;
  CountTraffic({.most_probed_rows = outcome.answer->tables.front().rows});
  return &outcome.answer->tables.front();
}

pb::Cuboid& Compiler::CountBy(std::span<const Term> keys) {
  pb::Cuboid& cuboid = NewCuboid();
  pb::GroupingSet& set = *cuboid.add_sets();
  for (const Term key : keys) {
    set.add_keys(cuboid.keys_size());
    cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(key));
  }
  cuboid.add_aggregates()->set_function(pb::Aggregate::COUNT);
  set.add_aggregates(0);
  return cuboid;
}

const query::AnswerTable& Compiler::Probe(std::span<const Term> keys, const pb::TopN* top) {
  pb::Cuboid& cuboid = CountBy(keys);
  if (top != nullptr) *cuboid.mutable_top() = *top;
  if (const query::AnswerTable* found = Ask(cuboid)) return *found;
  auto& nothing = *Own<query::AnswerTable>();
  nothing.keys.resize(keys.size());
  return nothing;
}

bool Compiler::Accept(const Outcome& outcome) {
  const std::string_view state = outcome.reply->failure().sqlstate();
  if (!retry_ && has_slow_way_ && (state == code::kLimit || state == code::kOutOfMemory))
    retry_.emplace(options_).is_patient = true;
  if (!retry_) retry_ = RetryAfter(*outcome.reply, options_);
  return !retry_;
}

std::optional<CompileOptions> RetryAfter(const pb::BackendReply& reply, CompileOptions options) {
  const std::string_view state = reply.failure().sqlstate();
  if (state == code::kOverflow && options.wide != Wide::kNumerics) {
    options.wide = static_cast<Wide>(std::to_underlying(options.wide) + 1);
    return options;
  }
  if (state == code::kOverflow && !std::exchange(options.cautious, true)) return options;
  if (state.starts_with(kDataErrors) && !std::exchange(options.guards_errors, true)) return options;
  if (state == query::relation::kMoreThanPlanned && options.splits < Splits::kAllCounted) {
    options.splits = static_cast<Splits>(std::to_underlying(options.splits) + 1);
    return options;
  }
  RaiseAnyFailure(reply);
  return std::nullopt;
}

void CheckLimits(const pb::Cuboid& cuboid) {
  if (IsWithinLimits(cuboid)) return;
  Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, "an expression is nested too deeply, or is too large",
        psprintf("Split or regroup it. The limit is %d levels of operators.", kMaxTermDepth));
}

pb::Aggregate* NewAggregate(google::protobuf::Arena* arena, pb::Aggregate::Function function,
                            std::initializer_list<Term> arguments, Term filter) {
  auto& aggregate = NewMessage<pb::Aggregate>(arena);
  aggregate.set_function(function);
  for (const Term argument : arguments) {
    if (argument != nullptr) aggregate.mutable_args()->UnsafeArenaAddAllocated(Shared(argument));
  }
  if (!IsTrue(filter)) aggregate.unsafe_arena_set_allocated_filter(Shared(filter));
  return &aggregate;
}

}  // namespace shellcube::postgres
