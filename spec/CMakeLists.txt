# One complete search of ledger.pml, with these bounds. Further arguments are defined too.
function(ledger_model name expected centers replicas slots ordinary cold)
  add_test(
    NAME LedgerModel.${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${expected} CENTERS=${centers} REPLICAS=${replicas} SLOTS=${slots}
            ORDINARY=${ordinary} COLD=${cold} ${ARGN})
endfunction()

function(ledger_model_needs rule)
  ledger_model(Needs_${rule} fails ${ARGN} WITHOUT_${rule})
endfunction()

# The numbers: centers, replicas in each, slots, ordinary ballots, cold ballots.
ledger_model(TwoOrdinaryBallots holds 1 3 2 2 0)
ledger_model(OrdinaryAndCold holds 1 3 2 1 1)
ledger_model(TwoColdBallots holds 1 3 1 0 2)
ledger_model(RejoinThenCold holds 1 3 2 2 1 DISK_LOSS_ONLY)
ledger_model(OrdinaryAndTwoCold holds 1 3 2 1 2 DISK_LOSS_ONLY)
ledger_model(TwoCenters holds 2 1 2 2 1)
ledger_model(LostCenter holds 3 1 1 1 1 LOST_CENTER)
ledger_model(ThreeCenters holds 3 1 1 1 1)
ledger_model(CenterGrows holds 1 3 2 1 1 NEWCOMERS=4)
ledger_model(CenterGrowsToFive holds 1 5 2 1 1 NEWCOMERS=24 DISK_LOSS_ONLY)
ledger_model(CentersJoin holds 3 1 2 1 1 NEWCOMERS=6)
ledger_model(CentersLeave holds 3 1 2 2 1 LEAVERS=6 DISK_LOSS_ONLY)

# Each rule is removed within bounds that hold with it, above.
ledger_model_needs(PROMISES 1 3 1 2 0)
ledger_model_needs(ADOPTION 1 3 1 2 0)
ledger_model_needs(DIGEST_IN_DECISION 1 3 1 2 0)
ledger_model_needs(MAJORITY_OF_CENTERS 2 1 1 2 0)
ledger_model_needs(SEATS 1 3 1 2 0)
ledger_model_needs(NEW_BOOT_ID 1 3 1 2 0)
ledger_model_needs(SYNCED_ACCEPT 1 3 1 1 1)
ledger_model_needs(COLD_OUTRANKS 1 3 1 1 1)
ledger_model_needs(SYNCED_COLD_PROMISE 1 3 1 0 2)
ledger_model_needs(EVERY_REPLICA 1 3 1 1 1)
ledger_model_needs(THREE_QUARTERS 3 1 1 1 1 LOST_CENTER)
ledger_model_needs(HALF_OF_THE_CENTERS 3 1 1 1 1)
ledger_model_needs(KNOWN_BOOTS_IN_PHASE_1 1 3 1 0 2)
ledger_model_needs(KNOWN_BOOTS_IN_PHASE_2 1 3 1 0 2)
ledger_model_needs(ASSUMPTION 1 3 1 1 1)
ledger_model_needs(RETIRING_OLD_RUNS 3 1 2 2 1 LEAVERS=6 DISK_LOSS_ONLY)
ledger_model_needs(HOLDING_BACK_EARLY_RUNS 3 1 2 2 1 LEAVERS=6 DISK_LOSS_ONLY)
