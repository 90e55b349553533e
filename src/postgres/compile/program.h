// The engine's steps while they are being compiled.
//
// A term names a column by a number that is the same in every step. Only a cuboid that is sent has
// positions, so a step can gain columns after others have read it, and a probe can stop at any
// step.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

class Program {
 public:
  struct Draft {
    pb::Step* message;  // Without inputs. A scan's `columns` are final.
    Vector<Draft*> inputs;
    bool has_source;               // As in Step.
    bool hides_input = false;      // For a Project, whose `columns` otherwise follow its input's.
    Vector<std::int64_t> columns;  // Those that it adds, in order.
  };
  // Some rows: a step's, for each row of the joins' first inputs that it may read, outermost first.
  struct Place {
    Draft* step = nullptr;
    Vector<Draft*> outer;
  };

  explicit Program(google::protobuf::Arena* arena) : arena_(arena), terms_(arena) {}

  Draft* Add(std::initializer_list<Draft*> inputs, bool has_source);
  // Values that are one entity's, which stands for nobody.
  Draft* AddLoneRows(std::size_t rows);
  Term AddColumn(Draft& step, bool is_double);
  // Tests a condition that all the step's useful rows pass in a scan below it too, if one has all
  // its columns, and returns whether one has. Requires: it can't fail.
  bool Narrow(Draft& step, Term condition);
  // Gives the cuboid the steps that make those rows, unless it has some. The rows may be more,
  // without `needs_outer`, if neither they nor the cuboid read the outer ones.
  void Complete(pb::Cuboid& cuboid, const Place& place, bool needs_outer);

 private:
  google::protobuf::Arena* arena_;
  Terms terms_;
  std::int64_t last_column_ = 1;  // The first two are the cuboid's own.
};

}  // namespace shellcube::postgres
