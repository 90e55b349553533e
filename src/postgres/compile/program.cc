#include "postgres/compile/program.h"

#include "postgres/session/coordinator.h"
#include "query/relation/supplied_rows.h"

namespace shellcube::postgres {
namespace {

using Draft = Program::Draft;
using Join = pb::Step::Join;

constexpr std::int64_t kFirstPosition = 2;  // As a cuboid numbers the last step's columns.

// Calls `visit` with each COLUMN in the message, at any depth.
void ForEachColumn(google::protobuf::Message& message, absl::FunctionRef<void(pb::Expr&)> visit) {
  if (message.GetDescriptor() == pb::Expr::descriptor()) {
    auto& expression = *google::protobuf::DownCastMessage<pb::Expr>(&message);
    if (expression.op() == pb::Expr::COLUMN) return visit(expression);
    for (pb::Expr& argument : *expression.mutable_args()) ForEachColumn(argument, visit);
    return;
  }
  const google::protobuf::Reflection& access = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const google::protobuf::FieldDescriptor* field = message.GetDescriptor()->field(i);
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated() && access.HasField(message, field))
      ForEachColumn(*access.MutableMessage(&message, field), visit);
    for (int j = 0; field->is_repeated() && j < access.FieldSize(message, field); ++j)
      ForEachColumn(*access.MutableRepeatedMessage(&message, field, j), visit);
  }
}

// Copies drafts, with positions in place of their columns' numbers.
class Writer {
 public:
  struct Written {
    std::int64_t index = 0;
    Vector<std::int64_t> columns;
  };

  explicit Writer(pb::Cuboid& holder) : holder_(holder) {}

  Written Write(const Draft& draft) {
    check_stack_depth();
    Vector<Written> inputs;
    Vector<std::int64_t> read;
    for (const Draft* input : draft.inputs) {
      const bool is_lateral = draft.message->has_join() && !inputs.empty();
      if (is_lateral) outer_.push_back(inputs.front());
      inputs.push_back(Write(*input));
      if (is_lateral) outer_.pop_back();
      std::ranges::copy(inputs.back().columns, std::back_inserter(read));
    }
    pb::Step& step = *holder_.add_steps() = *draft.message;
    for (const Written& input : inputs) step.add_inputs(static_cast<std::uint32_t>(input.index));
    if (step.has_scan()) {
      if (step.scan().has_filter()) Restore(*step.mutable_scan(), draft);
    } else if (step.has_join()) {
      Join& join = *step.mutable_join();
      for (Join::Key& key : *join.mutable_keys()) {
        Number(*key.mutable_left(), inputs.front().columns);
        Number(*key.mutable_right(), inputs.back().columns);
      }
      if (join.has_condition()) Number(*join.mutable_condition(), read);
      if (join.kind() > Join::SINGLE) read = inputs.front().columns;
    } else {
      Number(step, read);
    }
    if (step.has_group() || step.has_set_operation() || draft.hides_input) read.clear();
    if (step.has_project()) PassOn(*step.mutable_project(), read);
    std::ranges::copy(draft.columns, std::back_inserter(read));
    return {.index = holder_.steps_size() - 1, .columns = std::move(read)};
  }

  void Number(google::protobuf::Message& message, std::span<const std::int64_t> columns,
              std::int64_t first = 0) {
    ForEachColumn(message, [&](pb::Expr& column) {
      if (column.value() < kFirstPosition) return;
      const auto position_in = [&](std::span<const std::int64_t> all) {
        return std::ranges::find(all, column.value()) - all.begin();
      };
      if (position_in(columns) < std::ssize(columns))
        return column.set_value(first + position_in(columns));
      const auto outer = std::ranges::find_if(outer_, [&](const Written& rows) {
        return position_in(rows.columns) < std::ssize(rows.columns);
      });
      is_whole_ = is_whole_ && outer != outer_.end();
      if (outer == outer_.end()) return;
      column.set_op(pb::Expr::OUTER);
      column.set_value((outer->index << 32) + position_in(outer->columns));
    });
  }

  // Whether it has found every column.
  [[nodiscard]] bool is_whole() const { return is_whole_; }

 private:
  static void Restore(pb::Step::Scan& scan, const Draft& draft) {
    ForEachColumn(*scan.mutable_filter(), [&](pb::Expr& column) {
      const auto found = std::ranges::find(draft.columns, column.value());
      column = scan.columns(static_cast<int>(found - draft.columns.begin()));
    });
  }

  void PassOn(pb::Step::Project& project, std::span<const std::int64_t> passed);

  pb::Cuboid& holder_;
  Vector<Written> outer_;
  bool is_whole_ = true;
};

// A column's number is odd if it holds doubles.
void Writer::PassOn(pb::Step::Project& project, std::span<const std::int64_t> passed) {
  auto& columns = *project.mutable_columns();
  const int added = columns.size();
  for (const auto& [position, number] : std::views::enumerate(passed)) {
    pb::Expr& column = *columns.Add();
    column.set_op(pb::Expr::COLUMN);
    column.set_value(position);
    column.set_is_double(number % 2 != 0);
  }
  std::rotate(columns.pointer_begin(), columns.pointer_begin() + added, columns.pointer_end());
}

bool ReadsOnly(const pb::Expr& term, const Draft& step) {
  return term.op() == pb::Expr::COLUMN ? std::ranges::contains(step.columns, term.value())
                                       : std::ranges::all_of(term.args(), [&](const pb::Expr& arg) {
                                           return ReadsOnly(arg, step);
                                         });
}

}  // namespace

Draft* Program::Add(std::initializer_list<Draft*> inputs, bool has_source) {
  return New<Draft>(&NewMessage<pb::Step>(arena_), Vector<Draft*>(inputs), has_source);
}

Draft* Program::AddLoneRows(std::size_t rows) {
  Draft* draft = Add({}, true);
  pb::Step::Values& values = *draft->message->mutable_values();
  values.set_rows(static_cast<std::uint32_t>(rows));
  values.set_has_entities(true);
  values.mutable_entities()->resize(static_cast<int>(rows), query::relation::kNullEntity);
  return draft;
}

Term Program::AddColumn(Draft& step, bool is_double) {
  last_column_ += 2 - (last_column_ + int{is_double}) % 2;
  step.columns.push_back(last_column_);
  return terms_.Leaf(pb::Expr::COLUMN, last_column_, is_double);
}

bool Program::Narrow(Draft& step, Term condition) {
  pb::Step& message = *step.message;
  if (message.has_scan() && ReadsOnly(*condition, step)) {
    pb::Step::Scan& scan = *message.mutable_scan();
    const Term both = scan.has_filter() ? terms_.Both(&scan.filter(), condition) : condition;
    scan.unsafe_arena_set_allocated_filter(Shared(both));
    return true;
  }
  const bool is_join = message.has_join() && message.join().kind() != Join::FULL;
  if (!is_join && !message.has_filter() && !message.has_series() && !message.has_project() &&
      !message.has_exchange())
    return false;
  return Narrow(*step.inputs.front(), condition) ||
         (is_join && message.join().kind() == Join::INNER &&
          Narrow(*step.inputs.back(), condition));
}

void Program::Complete(pb::Cuboid& cuboid, const Place& place, bool needs_outer) {
  if (!cuboid.steps().empty()) return;
  const auto joined = [&](Draft* first, Draft* second) {
    Draft* join = Add({first, second}, first->has_source || second->has_source);
    join->message->mutable_join();
    return join;
  };
  Draft* rows = place.step;
  needs_outer = needs_outer || !rows->has_source;
  for (Draft* outer : place.outer | std::views::reverse)
    rows = needs_outer ? joined(outer, rows) : rows;
  // Every entity has the same rows, so one will do.
  if (!rows->has_source) rows = joined(AddLoneRows(1), rows);
  auto& numbered = NewMessage<pb::Cuboid>(arena_) = cuboid;
  auto& holder = NewMessage<pb::Cuboid>(arena_);
  Writer writer(holder);
  writer.Number(numbered, writer.Write(*rows).columns, kFirstPosition);
  if (!writer.is_whole() && !needs_outer) return Complete(cuboid, place, true);
  if (!writer.is_whole())
    Raise(ERRCODE_INTERNAL_ERROR, "a step reads a column that its input lacks");
  numbered.mutable_steps()->Swap(holder.mutable_steps());
  numbered.set_grain(pb::Cuboid::STEPS);
  cuboid.Swap(&numbered);
}

}  // namespace shellcube::postgres
