// Pins each lookup to a version, and puts those of one version on one flight. It owns no socket, thread or
// clock.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "routing/flight.h"

namespace sheaf {

// A lookup whose version is unknown is parked until a newer view comes.
class Boarding {
 public:
  struct Options {
    std::function<void()> want_view;
    // The flight is full, and its batch not yet closed.
    std::function<void(std::shared_ptr<Flight>)> launch;
    std::function<Time()> clock;
  };

  explicit Boarding(Options options) : options_(std::move(options)) {}
  Boarding(const Boarding&) = delete;
  Boarding& operator=(const Boarding&) = delete;
  // Fails the parked lookups with kCancelled.
  ~Boarding();

  void SetRoutes(std::shared_ptr<const Routes> routes);
  // The requests must be valid. `ticket` is kept until their flights have landed.
  void Start(std::vector<PendingLookup> lookups, const std::shared_ptr<const Ticket>& ticket = nullptr);

  void Tick(Time now);
  Time next_tick() const { return parked_.empty() ? kNever : ask_again_at_; }

 private:
  void Park(PendingLookup lookup);
  Status NoSuchVersion(const PendingLookup& lookup) const;

  Options options_;
  std::shared_ptr<const Routes> routes_ = std::make_shared<Routes>();
  std::vector<PendingLookup> parked_;
  size_t parked_ids_ = 0;
  Time ask_again_at_ = kNever;
};

}  // namespace sheaf
