#pragma once

#include <set>
#include <span>
#include "node/service/client_service.hpp"

namespace tieline::node {

/// Reads a center's model, checks against the models in force that no file was cut off, and saves it.
void save_model(const ClientService::Context& context, ModelFiles files, Answered<Registration> done);

void read_ranks(const ClientService::Context& context, Answered<store::RankedModels> done);
/// See ClientService::raise_ranks.
void raise_ranks(const ClientService::Context& context, std::map<std::string, std::uint64_t> ranks,
                 Answered<store::RankedModels> done);

/// The model of the `latest` solution, and the last that was registered, if they are lost and none has come since.
std::set<Digest> lost_newest_models(const ClientService::Context& context, const std::optional<ledger::Entry>& latest,
                                    const store::RankedModels& models);

/// What a registration of `model` would answer.
std::string version_of(std::string_view center_key, const grid::Model& model,
                       std::span<const std::string> registered = {});

}  // namespace tieline::node
