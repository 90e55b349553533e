#include "generate/catalog.h"

namespace shellcube::generate {

std::string_view DimensionCatalog() {
  return R"(
geography visit 0 person:90 region:12 clinic:180 site:1500
drug visit 12 - drug_class:40 compound:1200 dose:6000*mg
time visit 0 - @calendar
sex person 0 - sex=F/M
diagnosis visit 8 drug:60 diagnosis_chapter:22 diagnosis_block:280 diagnosis_code:14000:DX
age visit 0 person:85 age_band#20+20x4 age_group#20+5x16 age_years#20+1x80
encounter visit 0 - care_setting=outpatient/community/inpatient/remote/emergency encounter_type:18 encounter_reason:140
procedure visit 40 diagnosis:55 procedure_chapter:16 procedure_group:220 procedure_code:9000:PR
lab_test visit 35 diagnosis:40 lab_discipline:9 lab_panel:120 lab_test:3500:LT
provider visit 3 geography:80 provider_network:25 provider_team:900 provider:40000:HP
specialty visit 2 diagnosis:70 specialty_group:7 specialty:45 subspecialty:160
payer visit 4 person:88 payer_type=public/employer/private/research/self payer:60 payer_plan:480
ancestry person 5 - ancestry_group:6 ancestry:32 ancestry_detail:210
birth person 0 - birth_decade#1930+10x8 birth_year#1930+1x80
smoking person 6 - smoking_status=never/former/current smoking_product:8 smoking_amount:40*a_day
residence person 1 - home_province:14 home_district:320 home_postcode:30000:PC
deprivation person 3 residence:85 deprivation_quintile#1+1x5 deprivation_decile#1+1x10 deprivation_centile#1+1x100
study person 0 residence:40 study_programme:5 study_cohort:28 study_arm:110*arm
bmi visit 30 person:80 bmi_band#15+10x4 bmi#15+1x40
outcome visit 10 encounter:50 outcome_group=resolved/ongoing/referred/worsened outcome:15 outcome_detail:70
urgency visit 5 encounter:75 urgency=routine/soon/urgent/immediate
first_visit visit 0 - is_first_visit?
fasting visit 45 lab_test:60 is_fasting?
shift visit 0 encounter:30 shift=morning/afternoon/evening/night shift_slot:24*h
department visit 2 specialty:80 division:8 department:70 ward:600
referral visit 42 encounter:50 referral_sector:5 referral_source:40 referrer:12000:RF
specimen visit 44 lab_test:80 specimen_class:6 specimen_type:35 specimen_container:120*ml
route visit 14 drug:90 route_group=oral/injected/topical/inhaled route:22 formulation:130
frequency visit 16 drug:70 dosing_pattern:5 dosing_frequency:30
manufacturer visit 20 drug:85 maker_country:30 manufacturer:350 drug_lot:50000:LOT
symptom visit 38 diagnosis:60 symptom_system:14 symptom_group:110 symptom:2200:SY
billing visit 6 procedure:60 tariff_chapter:20 tariff_group:240 tariff_code:2800:TF
source_system visit 0 geography:92 record_vendor:6 record_system:24 record_version:90*build
data_quality visit 0 source_system:40 record_quality=complete/partial/corrected/disputed
follow_up visit 35 outcome:70 follow_up_kind:6 follow_up_plan:36
visit_language visit 8 person:93 language_family:8 visit_language:60
transport visit 40 person:60 transport_mode:7 travel_band:28*km
staff_role visit 4 encounter:60 staff_group:6 staff_role:40 staff_grade:150*grade
blood_pressure visit 36 person:55 pressure_class=normal/raised/high/low/crisis
consent person 0 - consent_scope=broad/disease/commercial/limited consent_form:14 consent_version:50*rev
recruitment person 0 study:70 recruitment_channel:6 recruitment_centre:45 recruitment_wave:260*wave
education person 9 deprivation:45 education_tier:4 qualification:16 study_field:90
occupation person 18 education:50 occupation_major:10 occupation_minor:130 occupation:2600:OC
income person 24 occupation:55 income_band#0+50000x4 income_step#0+10000x20
household person 11 - household_type:6 household_size:24*people
marital person 7 household:70 marital_status=married/single/partnered/divorced/widowed
alcohol person 10 smoking:35 alcohol_status=current/never/former alcohol_pattern:9 alcohol_amount:45*units
diet visit 28 person:85 diet_group:5 diet:18 diet_detail:75
activity visit 22 person:85 activity_level=moderate/low/high activity_type:24 activity:140
birthplace person 4 ancestry:75 birth_continent:6 birth_country:150 birth_town:18000
blood_group person 15 ancestry:15 blood_group=O/A/B/AB blood_subtype:16
handedness person 12 - handedness=right/left/both
urbanicity person 1 residence:95 settlement_class=city/town/rural settlement_type:10
family_doctor person 6 residence:85 practice_network:90 practice:2400 family_doctor:16000:GP
genotyping person 20 recruitment:70 array_vendor:3 array_model:12 array_batch:4200:GB
recontact person 0 consent:60 may_recontact?
twin person 2 - is_twin?
sleep visit 33 person:85 chronotype=neither/morning/evening sleep_pattern:12 sleep_hours:48*h
housing person 19 deprivation:50 housing_tenure:4 dwelling_type:14 heating_type:55
air_quality person 14 residence:90 air_zone:8 air_district:95 air_monitor:700:AQ
home_language person 5 birthplace:80 home_language_family:12 home_language:110 home_dialect:380
height person 3 sex:20 height_band#140+10x7 height_cm#140+1x70
vital_status person 0 birth:25 vital_status=alive/deceased/emigrated/unknown
enrolment person 0 recruitment:80 enrolment_period#2006+5x4 enrolment_year#2006+1x20
family_history person 62 - family_condition_group:18 family_condition:160 family_relative:800*degree
maternal_line person 70 ancestry:70 maternal_clade:14 maternal_haplogroup:140 maternal_subclade:3800:MT
paternal_line person 84 ancestry:70 paternal_clade:12 paternal_haplogroup:120 paternal_subclade:3000:YC
tissue_type person 78 ancestry:35 hla_locus:6 hla_group:110 hla_allele:7000:HLA
apoe person 66 - apoe_genotype=e3e3/e3e4/e2e3/e2e4/e4e4/e2e2
metaboliser person 74 ancestry:30 enzyme:8 metaboliser_status:32 star_allele:420:CYP
rare_variant person 96 - variant_chromosome:23 variant_gene:2400 variant:45000:RS
polygenic_risk person 68 - risk_trait_group:9 risk_trait:70 risk_band:350*band
allergy person 72 - allergen_class:7 allergen_group:60 allergen:900
disability person 88 - disability_group:6 disability:34 disability_support:120
military person 95 - service_branch:4 service_era:16 service_role:130
exposure person 86 occupation:65 exposure_class:8 exposure_agent:140 exposure_duration:600*years
childhood person 76 - childhood_illness_group:7 childhood_illness:55 childhood_onset:240*years
reproductive person 64 - parity_group:4 delivery_history:18 menopause_stage:60
death_cause person 93 vital_status:50 death_chapter:18 death_block:190 death_code:3200:DC
migration person 82 birthplace:75 migration_reason:6 migration_origin:90 migration_period:300*years
religion person 58 birthplace:55 faith_group:8 denomination:48
donor person 90 - donor_type=blood/organ/marrow/plasma
second_diagnosis visit 58 diagnosis:45 diagnosis2_chapter:22 diagnosis2_block:280 diagnosis2_code:12000:DX
third_diagnosis visit 80 second_diagnosis:55 diagnosis3_chapter:22 diagnosis3_block:260 diagnosis3_code:9000:DX
second_drug visit 62 drug:45 drug2_class:40 drug2_compound:1000 drug2_dose:4500*mg
third_drug visit 83 second_drug:55 drug3_class:38 drug3_compound:800 drug3_dose:3200*mg
second_procedure visit 82 procedure:60 procedure2_chapter:16 procedure2_group:200 procedure2_code:6000:PR
adverse_event visit 94 drug:50 adverse_system:26 adverse_group:330 adverse_term:16000:AE
adverse_severity visit 94 adverse_event:95 adverse_severity=mild/moderate/severe/life_threatening/fatal
imaging visit 85 diagnosis:45 imaging_modality:8 imaging_protocol:90 imaging_sequence:650
body_site visit 72 procedure:70 body_system:12 body_part:140 body_structure:4200:BS
laterality visit 81 body_site:85 laterality=right/left/both
scanner visit 86 imaging:92 scanner_vendor:5 scanner_model:42 scanner_unit:520:SC
contrast visit 94 imaging:88 contrast_class:4 contrast_agent:20 contrast_volume:80*ml
imaging_finding visit 89 imaging:85 finding_class:10 finding_group:120 finding:1900:IF
tumour visit 95 diagnosis:60 tumour_system:14 tumour_site:80 tumour_subsite:330
morphology visit 96 tumour:92 morphology_group:18 morphology_type:150 morphology_code:1100:MO
tumour_stage visit 96 tumour:90 stage_group=I/II/III/IV stage:14 stage_detail:70
biomarker visit 92 tumour:50 biomarker_class:7 biomarker:160 biomarker_result:520*score
chemotherapy visit 97 tumour:85 regimen_intent:4 regimen:210 regimen_cycle:1200*cycle
radiotherapy visit 98 tumour:80 radiation_type:5 radiation_technique:24 radiation_dose:160*Gy
vaccine visit 91 - vaccine_target:24 vaccine_product:110 vaccine_lot:9000:VL
organism visit 93 lab_test:55 organism_kingdom:4 organism_genus:190 organism_species:2300
resistance visit 97 organism:92 antibiotic_class:14 antibiotic:85 resistance_level:250*mg/l
implant visit 96 procedure:70 implant_class:12 implant_type:170 implant_model:7500:IM
anaesthesia visit 90 procedure:80 anaesthesia_type:5 anaesthetic:32 airway_device:100
surgery visit 91 anaesthesia:90 surgical_approach:5 surgical_technique:48 theatre:420:TH
complication visit 97 surgery:75 complication_class:9 complication_group:60 complication:480
transfusion visit 98 surgery:55 blood_product_class:4 blood_product:22 transfusion_amount:90*units
admission visit 84 encounter:70 admission_route:5 admission_method:19 admission_source:75
discharge visit 85 admission:95 discharge_class:4 discharge_destination:20 discharge_facility:1600
critical_care visit 97 admission:80 care_level:3 organ_support:14 critical_care_unit:190
triage visit 88 urgency:60 triage_colour=green/yellow/orange/blue/red triage_complaint:55 triage_sign:300
injury visit 94 triage:65 injury_intent:5 injury_mechanism:45 injury_code:2600:IN
pregnancy visit 96 - trimester:3 pregnancy_risk:15 pregnancy_event:120
mental_health visit 89 person:45 assessment_domain:8 assessment_scale:46 assessment_band:200*points
cognition visit 92 person:35 cognitive_domain:6 cognitive_test:30 cognitive_band:140*points
pain visit 74 symptom:55 pain_band#0+4x3 pain_score#0+1x12
questionnaire visit 66 encounter:40 survey_topic:15 survey_form:130 survey_item:5200:QI
ecg visit 90 diagnosis:40 ecg_class:6 ecg_rhythm:38 ecg_finding:260
lung_function visit 93 diagnosis:40 spirometry_pattern:4 spirometry_grade:18 spirometer:110
eye_exam visit 95 - eye_test:8 eye_finding_group:50 eye_finding:420
hearing visit 97 - hearing_test:4 hearing_loss:16 hearing_threshold:90*dB
dental visit 97 - dental_service:7 dental_treatment:65 tooth:480*position
rehabilitation visit 93 procedure:40 therapy_discipline:6 therapy_programme:55 therapy_exercise:700
wearable visit 87 person:70 wearable_vendor:7 wearable_model:45 wearable_firmware:300*build
storage visit 70 specimen:75 biobank_store:6 freezer:380:FZ freezer_rack:24000:RK
aliquot visit 71 storage:90 aliquot_kind:7 aliquot_additive:28 aliquot_size:110*µl
assay visit 76 lab_test:80 assay_platform:11 assay_kit:240 assay_run:32000:RUN
analyser visit 60 lab_test:75 analyser_vendor:8 analyser_model:65 analyser_unit:880:AN
lab_flag visit 57 lab_test:85 lab_flag=normal/high/low/critical/invalid
sample_quality visit 79 specimen:60 sample_issue_class:5 sample_issue:26
sequencing visit 97 assay:60 sequencing_method:5 sequencer:22 flow_cell:6500:FC
proteomics visit 98 assay:60 protein_panel:8 protein_family:210 protein:2900:PT
metabolomics visit 97 assay:60 metabolite_class:12 metabolite_pathway:110 metabolite:1400
microbiome visit 98 - microbiome_phylum:12 microbiome_family:160 microbiome_genus:1100
trial visit 92 person:75 trial_phase:4 trial_sponsor:85 trial_protocol:950:CT
protocol_deviation visit 99 trial:90 deviation_class:5 deviation:40
pharmacy visit 56 geography:75 pharmacy_chain:20 pharmacy_area:260 pharmacy:8200
social_care visit 94 person:65 social_service:8 social_package:44 social_provider:1300
)";
}

}  // namespace shellcube::generate
