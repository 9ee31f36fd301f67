// Requests and replies that may be lost, late, repeated or cut off. This is harsher than TCP: nothing keeps
// its order.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

#include "shard/node_host.h"
#include "sim/simulator.h"

namespace sheaf::sim {

// The chance of each, for every message.
struct Weather {
  double loss = 0;
  double lateness = 0;
  double repetition = 0;
};

class Network {
 public:
  using Handler = std::function<void(uint16_t type, const Bytes& request, const ReplyTask& reply)>;

  static constexpr Duration kMostLateness = 4s;

  enum class Delivery : uint8_t { kByWeather, kOnceButOftenLate };

  explicit Network(Simulator& simulator) : simulator_(simulator) {}

  // For as long as `life` lasts.
  void Listen(const std::string& address, LifeHandle life, Handler handler);

  void Call(const LifeHandle& caller, const std::string& address, uint16_t type, const Bytes& request,
            Duration timeout, ReplyTask done, Delivery delivery = Delivery::kByWeather);

  void set_weather(Weather weather) { weather_ = weather; }

  // One way, between processes' names. "*" stands for everyone.
  void Cut(const std::string& from, const std::string& to) { cuts_.emplace(from, to); }
  void Mend(const std::string& from, const std::string& to) { cuts_.erase({from, to}); }
  void MendAll() { cuts_.clear(); }
  bool IsCut(const std::string& from, const std::string& to) const;

 private:
  struct Listener {
    LifeHandle life;
    Handler handler;
  };

  void Carry(const Life& from, const LifeHandle& to, const Simulator::Task& deliver,
             Delivery delivery = Delivery::kByWeather);

  Simulator& simulator_;
  Weather weather_;
  std::map<std::string, Listener> listeners_;
  std::set<std::pair<std::string, std::string>> cuts_;
};

}  // namespace sheaf::sim
